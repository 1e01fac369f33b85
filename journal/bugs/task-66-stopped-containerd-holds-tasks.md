# TASK-66: a worker whose containerd is stopped gets tasks

Found by an independent tester of the agent (a model).

**Trigger.** containerd is a separate service, and is stopped while the engine runs.

**Effect.** The worker reports no problem, and gets tasks that it cannot start. The drain of another worker interrupted a stop-first service for 15 s in 0.3.0, and for 45 s with the
repeated starts of [TASK-23](task-23-interrupted-start.md).

**Cause.** `checkRuntime` failed only at a timeout. Without containerd, the engine responds to `/version` at once, and omits that component.

**Fix.** `checkRuntime` fails if the component is missing and an earlier response had it. The worker then reports a missing engine, and its unstarted tasks move.

**Test.** `TestRuntimeCheckFailsWhileContainerdIsStopped` fails without the fix. The tester's script passes.

**Cost.** No further request. The report takes 10 to 20 s, during which starts are repeated.

**Second fix.** An agent that started while containerd was stopped had never seen the component. The driver now requires it of every engine whose own component is named `Engine`, as Docker's is.
The source of 29.9.3 omits it only after an error. The test is `TestRuntimeCheckFailsIfContainerdStoppedBeforeTheAgentStarted`.
