# LOSS-24: the steps for a lost worker directory start a second writer

Found by an independent tester of the operator's tools (a model).

**Trigger.** `node rm --force` of a worker that has lost its directory, while its containers run.

**Effect.** Two writers of a shared mount until the worker joins again.

**Cause.** A forced removal releases the worker's slots, and no agent is left to stop its containers.

**Fix.** From feature level 4, the forced removal of a down worker fences its shared volumes until a worker joins under its name and the stop time has
passed, or until `node rm NAME` without `--force` states that the machine is off. Rejecting the removal was no option: it revokes the key.

**Cost.** After `node rm --force` of a machine that is off, the shared volumes need a second command, which the pending task names. The test helpers
that remove a down worker because it is off now do so without `Force`.

**Limits.** A removal without `--force` remains the operator's statement, and a worker counts as up for 10 s after its agent has ended.

**Test.** `TestForcedRemovalOfADownWorkerStartsNoSecondWriter`.
