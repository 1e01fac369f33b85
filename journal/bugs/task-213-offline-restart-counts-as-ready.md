# TASK-213: a task that was restarted offline counted as ready before its health check had passed

Found by two independent testers (models).

**Symptom.** During the outage, other workers sent requests to the restarting task before its container ran. After the outage, the managers listed it as ready for its whole start period, and a scale-down stopped the only healthy replica.

**Cause.** The responses to probes listed a task from its preparation on. For the managers, a task that has been healthy stays so until it fails.

**Fix.** Probes omit a restarted run until it is healthy, and any task that has failed its health check. A restart no longer waits 2.5 s for a poll that it cannot have.

If a run has not passed its check when the lease returns, the agent reports the task as failing and stops it, and the managers replace it. The drivers store that an earlier run was healthy, so a restarted agent does the same.

[TASK-227](task-227-brief-lease-stops-offline-restart.md) delayed that stop by 10 s, for which the managers again counted the task as ready.
Heartbeats therefore list such tasks, and from feature level 6 the list is part of the worker's condition. It arrives in the report that says that the worker has returned, and the reconciliation
that ends a task's state `lost` marks it as unready in the same step. Rollouts, scale-downs, drains and preemption then treat it like any starting task. It keeps its endpoint, because it could not
regain that during another outage.

A status update would not do: those only ever add facts, and can lag the worker's return by a second. A condition has at most 896 bytes, so it lists 48 tasks, and the agent fails any further ones at once.

**Tests.** `TestScaleDownAndUpdateDoNotRelyOnAnUnreadyRun`, `TestUnreadyRunThatBecomesHealthyCountsAsReady`, `TestHeartbeatsListARestartedTaskUntilItIsHealthy`, `TestUnreadyRunThatNoHeartbeatListsFailsAtOnce`,
`TestConditionCarriesTheUnreadyTasksWithinItsSizeLimit`, `TestRestartedTaskGetsConnectionsOnlyWhenItIsReady`, `TestRestartedRunThatIsUnreadyWhenTheLeaseReturnsFails`, `TestRestartedRunThatHasPassedItsHealthCheckContinues` and `TestAdoptedRunThatIsUnreadyFails`.

**Cost.** A run that is still starting when the outage ends is replaced, as its task would have been without offline restarts. The drivers' records gain the optional field `was_healthy`.
Heartbeats and conditions gain `unready_task_ids`. Below level 6, or with an agent of 0.5.0, the managers still count such a task as ready.
