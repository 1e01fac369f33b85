# SEC-64: on a worker with 1,021 containers, an update got no address

Found by an independent tester of limits (a model).

**Symptom.** The successor in a stop-first update failed with `the worker's subnet has no free address`. Without a network, it ran on the engine's default bridge, and the update succeeded.

**Cause.** A successor that is held beside its predecessor, or assigned by `task restart`, needs an address while the predecessor still has one. That was not checked. The driver ignored the missing address of a task without networks.

**Fix.** From feature level 6, `hasRoomBeside` requires a free address, so the slot stops its task first. At every level, an agent with a router fails a container that has no address and is not on the host's network.

**Tests.** `TestUpdateOnAFullSubnetStopsItsTaskBeforeItAssignsTheNext` and `TestContainerWithoutAnAddressFailsOnAWorkerWithARouter`.

**Cost.** On such a worker, the pull is part of the update's downtime. Below level 6, the update fails.
