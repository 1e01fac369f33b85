# NET-34: the engine's closed listener held a host port

Found by an independent tester of the driver (a model), in 3 of 3 runs.

**Trigger.** A task with a host-mode port runs on the engine's default bridge. The worker's networking is repaired, and the task is updated.

**Effect.** The port of the new task refuses connections for up to 30 s.

**Cause.** The router leaves a port to a process of the machine for 30 s after its socket has closed, and counted the engine's proxy as such a process.

**Fix.** The driver passes the ports that the engine publishes for an adopted container to the router, which forgets their listeners as soon as they close.

**Test.** `TestClosedListenerOfTheEngineHoldsNoPort` fails without the fix. The tester's script passes.

**Cost.** One optional field in `listeners.json`.
