# TASK-15: a job that completed while the agent was down ran again (open below level 5)

**Found by:** independent testers of the host and of earlier leads (models).

**How it showed:** The job was reported as failed after `docker system prune`, or with the process driver on a full disk.

**Cause:** The container was the only record of the task. The supervisor created its exit file at the exit, and ignored the error.

**Fix:** The driver keeps its own record of each started container, and takes the exit code of a removed one from its own marker or from the engine's
events. The supervisor allocates its exit file before the start, and overwrites it.

**Test:** `TestExitCodeZeroIsACompletionOnlyWithoutAnInterruption` (the case with a prune) and `TestExitFileHasItsBlockBeforeTheTaskExits`.

**Cost and limits:** The engine keeps 256 events, in memory. Without the event nothing on the machine has the exit code, and the task fails with `the
container was removed from the engine`. A copy-on-write file system may still refuse the overwrite.

**Second fix:** The engine stores the same state for a job that has completed and for one that exited with 0 at its shutdown. The driver therefore starts an exit watcher, a process that
outlives the agent and records completions by the driver's own rule. Giving the engine SIGKILL as the stop signal would also tell the two apart, but end every graceful stop at a shutdown.
On a real cluster, the job ran twice before and once after.
The watcher costs one process with 6 MB of private memory.

**Third fix:** If the watcher was killed with the agent, as when the agent runs in a container, nothing saw the exit. From feature level 5, [the gate's record](../gate-as-init.md) holds the exit,
and the watcher and its tests are gone. `TestRecordOfTheInitDecidesWhateverTheEngineReports` and `TestDockerOutcomeOfAJobOutlastsTheAgentTheContainerAndTheEngine` show it.
For a task without an init, `TestCompletionWithoutAnInitOrAgentOutlastsARestartOfTheEngine` is expected to fail.
