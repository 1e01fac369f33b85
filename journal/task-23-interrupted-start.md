# TASK-23: a task that never ran failed

**Found by:** independent testers of containers and of networks (models).

**How it showed:** A prepared task failed, and paused its update, if the engine restarted, `docker system prune` ran, or the agent died before it had
released the gate.

**Cause:** `Start` knew only success and failure, and adoption took the gate's exit for the task's.

**Fix:** `Start` has a third result, for a command that is known not to have run. The agent then prepares the task again, and checks its certificate
again. A file in the gate's directory tells the next agent that the gate was not released. `Prepare` waits for the engine, and repeats after its
restart.

**Test:** `TestTaskThatNeverRanIsPreparedAgain`, `TestPrepareOutlastsARestartOfTheEngine` and `TestInterruptedStartIsRepeatedWithoutAFailure`.

**Cost and limits:** A new task no longer fails after 30 s without an engine, but waits. A container on the host's network still fails if the engine
exits during the start request, because it may have run.

**What remains:** A gate for containers on the host's network should fix it, and was not attempted.
`TestInterruptedStartOnTheHostNetworkIsNoFailure` is expected to fail.
