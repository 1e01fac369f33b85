# TASK-53: the wait after a restore named an end that never came

**Found by** an independent tester of volumes (a model), by reading.

**How it showed.** While most workers were down after a restore, a writer of a shared volume stayed pending with "the wait ends in 5m".

**Cause.** Each block extends the grace period while evictions are paused, and the message ignored that.

**Fix.** The message says how many workers are down, and that moving, draining or removing them starts the 5 minutes. The extension stays. Those workers
have not been moved yet, and may run writers that the backup lacks, so a fixed end would give a slow restore two writers.

**Test.** `TestWaitAfterARestoreNamesTheWorkersThatExtendIt`, which also follows that advice until the task starts.
