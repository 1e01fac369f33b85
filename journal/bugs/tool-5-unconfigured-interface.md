# TOOL-5: an agent's crash leaves a container without a network

Found by an independent tester of operations (a model).

**Trigger.** The agent dies while it creates a container's interface.

**Effect.** The container has no network, and counts as ready.

**Cause.** `repairTask` takes an existing veth device for a configured one.

**Fix.** The router's end of the pair is set up only after the container's end is complete, so `repairTask` replaces a pair whose end is down.

**Test.** `TestRepairCompletesAnInterfaceThatACrashHasLeftUnconfigured`.

**Cost.** A pair that someone has set down is replaced too. The container keeps its address.
