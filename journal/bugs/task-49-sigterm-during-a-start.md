# TASK-49: SIGTERM did not end the agent during a pending start

**Found by:** an independent tester of recent fixes (a model), as a lead. A developer (a model) reproduced it.

**How it showed:** With containerd paused during a start, the agent still ran 20 s after SIGTERM.

**Cause:** The agent waits for each call of `Start`, which only its timeout of 2 minutes could end. For the same reason, a task that the assignment had omitted
meanwhile still ran its command.

**Fix:** The agent cancels a pending start when it stops or the task is omitted. The driver then leaves the gate unreleased. Without a gate it waits 5 s more, and
reports the task as started.

**Test:** `TestOmissionAndShutdownCancelAPendingStart` and `TestDockerInterruptedStartOnTheHostNetworkRunsNoCommand`.
