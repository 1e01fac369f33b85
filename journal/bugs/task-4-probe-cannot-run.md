# TASK-4: faults of the host failed health checks

**Found by:** independent testers of containers and of the host (models).

**How it showed:** With a full disk, a stopped containerd or an agent without free descriptors, healthy tasks were stopped as unhealthy.

**Cause:** The engine reports its failure to start a command as that command's output and exit code 126. A timeout also counted if the engine had
caused it, and so did the agent's own errors.

**Fix:** A probe without a PID has not run, and counts only if the runtime blames the container's program, working directory or user. A timeout counts
only if the command still runs. In both drivers, a lack of descriptors, memory, processes or local ports is no failure.

**Test:** `TestProbeThatTheEngineCannotRunIsNoFailure` and `TestAgentsLackOfResourcesFailsNoHealthCheck`.

**Cost and limits:** A container in which no probe can start for another reason, such as its own limit of processes, keeps its last state.
