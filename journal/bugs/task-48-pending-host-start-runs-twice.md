# TASK-48: a start that times out runs twice

Found by an independent tester of recent fixes (a model), in 2 of 2 runs.

**Trigger.** containerd hangs for over 2 minutes during the start of a task on the host's network.

**Effect.** The task runs but is reported as failed, so a job runs twice.

**Cause.** The container had no gate, so the engine ran the command when it completed the start. The driver had already recorded the timeout as a failure.
It did the same after any start whose response was lost.

**Fix.** A container on the host's network has a gate too, so an interrupted start runs no command, and is repeated. A timeout is a failure only if containerd
responds. A worker without a router has no gates. Its start request has no timeout: the task counts as started, and the container's state decides once the engine has responded.

**Test.** `TestDockerInterruptedStartOnTheHostNetworkRunsNoCommand` on a real engine, `TestUngatedStartThatOutlastsItsTimeoutIsNoFailure` and
`TestLostResponseToAnUngatedStartIsNoFailure`. In the tester's script, 4 replicas ran 6 times before the fix, and 4 times after it.

**Cost.** Such a container has the mount `/.quorate`, and `docker start` cannot start it again, as with every other container.

**A lead that did not reproduce.** A full disk of the agent during the pending start ran no task twice, because a problem moves no assigned task.
