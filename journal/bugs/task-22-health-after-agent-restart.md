# TASK-22: a restarted agent forgot that a task was healthy

**Found by:** independent testers of containers and of the host (models).

**How it showed:** After an agent's restart, a container got its stop signal without the stop delay, and one that failed its probes kept its traffic
for the rest of its start period.

**Cause:** Only the agent's memory had the result of the first probe.

**Fix:** An empty file marks a container that has been healthy, and adoption reads it.

**Test:** `TestRestartedAgentKnowsThatATaskWasHealthy`.

**Cost and limits:** A container of an earlier release, or of a wiped directory, has no such file until its next successful probe.
