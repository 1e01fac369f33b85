# TASK-15: a job that completed while the agent was down ran again

**Found by:** independent testers of the host and of earlier leads (models).

**How it showed:** The job was reported as failed after `docker system prune`, or with the process driver on a full disk.

**Cause:** The container was the only record of the task. The supervisor created its exit file at the exit, and ignored the error.

**Fix:** The driver keeps its own record of each started container, and takes the exit code of a removed one from its own marker or from the engine's
events. The supervisor allocates its exit file before the start, and overwrites it.

**Test:** `TestExitCodeZeroIsACompletionOnlyWithoutAnInterruption` (the case with a prune) and `TestExitFileHasItsBlockBeforeTheTaskExits`.

**Cost and limits:** The engine keeps 256 events, in memory. Without the event nothing on the machine has the exit code, and the task fails with `the
container was removed from the engine`. A copy-on-write file system may still refuse the overwrite.

**What remains:** The engine stores the same state for a job that has completed and for one that exited with 0 at its shutdown. Telling them apart needs a
process that outlives the agent, which was not attempted.
`TestCompletionWithoutAnAgentOutlastsARestartOfTheEngine` is expected to fail.
