# LOSS-41: a rename to an earlier name uses an outdated host path

Found by an independent tester of the volumes (a model), in 2 of 2 runs.

**Trigger.** A service with a bind mount returns to an earlier name, and each name has a volume of its own.

**Effect.** It starts on the worker with the outdated host path.

**Cause.** A regression from the fixes of [TASK-42](task-42-transfer-rules-block-sharing.md). `hasOwnVolume` prefers the worker of the name's own volume.

**Fix,** from feature level 4. A copy of the host path that the same program released after the name's own counts as an alternative, so the slot waits for `service move --to`.

**Test.** `TestTakeoverOfAHostPathByAnEarlierNameWaitsForASelection`.

**Cost.** A service that is created again also waits if an unrelated one with its program and host path was removed after it, on another worker.
