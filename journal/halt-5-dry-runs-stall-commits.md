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

**Constraints.** Each operation of a key with constraints also parsed the stored constraints of its service. One dry run of 4,000 scale operations took 0.8 s
beside 11 KB of them. The checks now use the constraints that the state has already parsed, which changes no hash (`TestDryRunParsesNoStoredConstraints`).

**What remains.** A rollback or the write of a secret has to build its revision, also in a dry run. A block does that for at most 8 MiB of resulting specs,
but the time is charged to no key. `TestDryRunOfARollbackCostsNothingForTheStoredSpec` is expected to fail.
