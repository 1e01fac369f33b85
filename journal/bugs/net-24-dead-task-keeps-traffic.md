# NET-24: the dead tasks of a stopped engine got traffic for 30 s

**Found by:** an independent tester of containers (a model).

**How it showed:** After an orderly stop of one worker's engine, half of the requests to a service with two replicas failed for 30 s.

**Cause:** The driver believes no exit code from an engine that is shutting down, and the router kept a task until its exit was recorded.

**Fix:** A task leaves the router as soon as it has no process. Its status still waits for the engine, so that a job keeps its exit code.

**Test:** `TestDeadTaskIsDisconnectedBeforeItsExitCodeIsKnown`.

**Cost and limits:** The driver checks each container's process every second instead of every 10 s.
