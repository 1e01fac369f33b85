# LOSS-115: an agent that returned to 0.4.0 started replicas on empty volumes

**Found by** an independent tester of operations (a model).

**How it showed.** At feature level 5, an operator ran 0.4.0 again on a worker with a store. The worker was `ready`, and its next task mounted a new, empty volume of the engine. After the next upgrade, the writes in between were lost too.

**Cause.** The cluster keeps the last stated store of a worker, and 0.4.0 ignores the copies in an assignment.

**Fix.** Once a worker has stated a store, the managers refuse a container agent that states no architecture, which all do from 0.5.0. That agent gets no lease and no assignment, so it starts and stops nothing.
The worker counts as down, and the agent's log says to upgrade it. This needs no feature level, and also covers the other fields of an assignment that 0.4.0 ignores.

**Rejected.** Reporting a problem with the store would keep new tasks away, but not a task that was assigned while the agent restarted.

**Cost.** After the raise to level 5, a container worker cannot return to 0.4.0, even if it has no volume. Two managers must have this release.

**Test.** `TestAgentThatPredatesStoresGetsNoLeaseForAWorkerWithOne`.
