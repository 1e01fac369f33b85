# TASK-3: a reboot made an interrupted task complete

**Found by:** an independent tester of the agent and its host (a model).

**How it showed:** After an orderly reboot, a job that had logged `interrupted` was complete, and an `on-failure` service stayed down. A process task
did the same if its agent outlived it.

**Cause:** Programs exit with 0 at their stop signal, and the driver took the code as it was. The supervisor omitted its exit file in a shutdown, but
passed the 0 on as its own exit code.

**Fix:** A container's record has the boot ID and the engine's process. Exit code 0 is a failure if either has changed since the container was last
seen running, the engine only without live restore. An engine that is shutting down still serves open connections, so it is identified over a new one.
A completion that the agent has seen is stored, and outlasts a reboot. The supervisor exits with 143 in place of 0.

**Test:** `TestExitCodeZeroIsACompletionOnlyWithoutAnInterruption`, `TestSeenCompletionOutlastsARebootAndAPrune` and
`TestTaskThatAShutdownInterruptsFailsAlsoWhileTheAgentRuns`.

**Cost and limits:** A job that completes while the agent is down, before such a restart, runs again, as after a power loss. The engine's state does
not tell that from an interruption, and the time of the shutdown is unknown. Each container costs four more pings. Records have new optional fields.
