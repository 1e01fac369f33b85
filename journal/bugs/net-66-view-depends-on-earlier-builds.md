# NET-66: honest managers stated different Swarm views after many workers went down

Found by an independent tester (a model), by reading the code. It was reproduced in the orchestrator's simulation, and not on real processes.

**Symptom.** In the block in which 2,000 workers went down, a builder with an earlier view and a new builder gave different digests for one height. An agent
counts the dissenting manager as faulty. A task that was encoded as `orphaned` would also stay so if its worker returned before its reconciliation.

**Cause.** A builder encodes a service again only when the service or one of its tasks has been written. The state of a task came from `Worker.Down`, which
changes at once, whereas the tasks are written when a block has the budget to reconcile the worker.

**Fix.** The state in a view follows from the task's record alone, with `Task.Lost`, as in the directory.

**Test.** `TestSwarmViewDependsOnlyOnTheStateWhileWorkersAwaitReconciliation`.
