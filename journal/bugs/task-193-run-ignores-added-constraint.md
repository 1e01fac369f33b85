# TASK-193: a scheduled run ignored an added constraint

Found by an independent tester of orchestration (a model).

**How it showed.** After `--constraint-add`, pending and restarting replicas of the run started on the excluded worker.

**Cause.** The scheduler filters by the slot's revision, which is that of the run.

**Fix.** From level 6 `SetConfig` derives the run's revision with the current constraints added, so every path that places a task obeys them.

**Test.** `TestScheduledRunObeysAnAddedConstraint`.

**Cost.** A run whose constraint is replaced by a contradicting one stays pending until the next run replaces it.
