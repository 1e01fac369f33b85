# HALT-5: Dry runs of one deployer stopped all commits

**Found by** an independent tester of access control (a model).

**How it showed.** A key with a prefix created 1,000 services with 1,024 variables each, and sent 140 dry runs that each removed them all. No
administrator's command applied for 28 to 35 s, and once for 100 s.

**Cause.** Each operation compared the old and new fields of its target for its event, in time proportional to the stored spec. A dry run or a rejected
command discards those events, changes nothing, and can be repeated. The byte budget counts only the command's own size.

**Fix.** The comparison runs only once the command has applied. No hash changes, so the fix holds at every feature level. A removal that applies is paid for
by the deploy that stored the spec.

**Test.** `TestCommandThatDoesNotApplyCostsNothingForTheStoredSpec`: a command beside a large spec allocated 284 kB without the fix, against 13 kB beside a
small one.

**Not done.** Execution time is still not charged to a key. The searches for a rollback target and for a missing constraint also read stored specs in a dry
run, and were not measured at the limits.
