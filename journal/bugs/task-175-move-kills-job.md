# TASK-175: a move killed a running job

**Found by** an independent tester of volumes (a model), on real processes of release 0.5.0.

**How it showed.** `node drain --move-volumes` stopped a job 2 s after it began, although the job had an hour to finish. With the restart condition `none` it failed for good.

**Cause.** The stop of a move interrupted every task that mounted its instances.

**Fix.** At feature level 6, the move keeps all tasks running until its jobs have ended, or their drain timeout has passed. No other job starts on the instances meanwhile, so a frequent schedule cannot prolong the wait. The command keeps waiting too.

**Cost.** A move can take a drain timeout longer, which is an hour by default. It notices the end of a job within 5 s.

**Tests.** `TestMoveWaitsForARunningJobUntilItsDrainTimeout` and `TestJobDoesNotStartWhileAMoveWaitsForAnother`.
