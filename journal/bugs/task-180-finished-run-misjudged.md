# TASK-180: after an outage or a pause, a run that had succeeded counted as active

Found by an independent tester of orchestration (a model).

**How it showed.** A run exited with 0 during a pause or an outage, and the next instant passed. Under `forbid` the next run was skipped. Under `replace` the finished run was recorded as `replaced`.

**Cause.** `applyDueInstants` decided in the first block with the new time, before any status update.

**Fix.** From level 6, jobs get no turn during the [status wait](../status-wait.md). `job run` had the same mistake under `replace`, and is rejected while the status of a running run is unknown.

**Test.** `TestRunThatCompletesDuringAnInterruptionSucceeds` and `TestStatusIsCompleteAfterALaterHeartbeatOfEachWorkerAndAllStatusUpdates`.

**Cost.** A missed run starts about 2.5 s later, and at most 20 s.
