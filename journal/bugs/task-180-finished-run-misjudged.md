# TASK-180: after an outage or a pause, a run that had succeeded counted as active

Found by an independent tester of orchestration (a model).

**How it showed.** A run exited with 0 during a pause or an outage, and the next instant passed. Under `forbid` the next run was skipped. Under `replace` the finished run was recorded as `replaced`.

**Cause.** `applyDueInstants` decided in the first block with the new time, before any status update.

**Fix.** From level 6, jobs get no turn during the [status wait](../status-wait.md). `job run` had the same mistake under `replace`, and is rejected while the status of a running run is unknown.

**Test.** `TestRunThatCompletesDuringAnInterruptionSucceeds` and `TestStatusIsCompleteAfterALaterHeartbeatOfEachWorkerAndAllStatusUpdates`.

**Cost.** A missed run starts about 2.5 s later, and at most 20 s.

**Short outages.** An independent tester of the core (a model) showed the same effect after a freeze of 2.8 s, which is below the threshold of the status wait. A jump of more than 1 s now begins a wait that delays
only the instants of schedules, if one is due within 4 s. It lasts at most 4 s. Lowering the threshold for all decisions would have delayed every scale-down after a change of the leader.
`TestRunThatCompletesDuringAShortOutageSucceeds` shows it. An exit in the last second before an instant can still be unknown at that instant, as it can without an outage.
