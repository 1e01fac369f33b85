# TASK-189: a job with the restart condition `none` ran twice after a power loss

Found by an independent tester of recorded histories (a model).

**How it showed.** The managers and the worker lost power 1 s after the task's start. The repeated update started the same task spec again.

**Cause.** The process driver syncs only a task's first entry. It reported the exit without a start, which the managers take for a task that never had a process.

**Fix.** An adopted entry without a recorded failure of its start counts as started. The docker driver already syncs the start in the gate's record. The fix needs no feature level.

**Test.** `TestTaskWhoseStartWasNotSyncedCountsAsStarted`.

**Cost.** A task that lost power just before its start is not retried either.
