# TASK-213: a task that was restarted offline counted as ready before its health check had passed (partly fixed)

Found by two independent testers (models).

**Symptom.** During the outage, other workers sent requests to the restarting task before its container ran. After the outage, the managers listed it as ready for its whole start period, and a scale-down stopped the only healthy replica.

**Cause.** The responses to probes listed a task from its preparation on. For the managers, a task that has been healthy stays so until it fails.

**Fix.** Probes omit a restarted run until it is healthy, and any task that has failed its health check. A restart no longer waits 2.5 s for a poll that it cannot have.

If a run has not passed its check when the lease returns, the agent reports the task as failing and stops it, and the managers replace it. The drivers store that an earlier run was healthy, so a restarted agent does the same.

A status that takes readiness back would let the run continue. It would need a feature level, and every user of readiness in the state machine assumes that only a failure ends it.

[TASK-227](task-227-brief-lease-stops-offline-restart.md) delays that stop.

**Tests.** `TestRestartedTaskGetsConnectionsOnlyWhenItIsReady`, `TestRestartedRunThatIsUnreadyWhenTheLeaseReturnsFails`, `TestRestartedRunThatHasPassedItsHealthCheckContinues` and `TestAdoptedRunThatIsUnreadyFails`.

**Cost.** A run that is still starting when the outage ends is replaced, as its task would have been without offline restarts. The drivers' records gain the optional field `was_healthy`.

**What remains.** Since the fix of [TASK-227](task-227-brief-lease-stops-offline-restart.md), the managers list such a task as ready for 10 s after the outage, and throughout a pause. If only the worker was cut off, a rollout or a scale-down can
rely on it for those 10 s. No test shows that yet.
