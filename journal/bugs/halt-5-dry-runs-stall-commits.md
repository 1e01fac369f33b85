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

**Rollbacks and secret writes.** These have to build their revisions, also in a dry run. A block limited that work, but no key paid for it, so one key could
fill every block. From feature level 4, each KiB takes 256 bytes from the signer's byte budget, and such a command waits while that is empty, whatever its size.
[HALT-28](halt-28-uncharged-work-on-stored-state.md) does the same for the other work on stored state.
`TestWorkOnStoredStateIsLimitedInABlockAndChargedToItsKey` replaces a test that demanded a dry run without that work, which could not check its outcome.
That test was an expected failure and never passed: a rollback is rejected if its target violates the signer's bounds, grants or quotas, so its dry run has to read that spec.
`TestDryRunOfARollbackIsChargedLikeThatOfADeployOfItsTarget` keeps its scenario and its factor of two, and compares the work for each charged byte:
a rollback allocates 7.3 bytes, and a deploy of the same spec 6.6.
