# NET-86: a large fleet that was upgraded got no event that asks for routes on demand

Found by an independent reviewer (a model), by reading the fix of [NET-70](net-70-join-cuts-off-hosts.md). No release has it.

**Trigger.** A fleet of more than 4,096 container workers has an unused subnet, and its last outdated agent is upgraded or removed. After a raise to feature level 5, every agent counts as outdated until it has stated its tunnel again.

**Effect.** The fleet kept its full mesh, and `network.full-mesh-outgrown` came only with the join of worker 8,193.

**Cause.** The automatic change follows joins, conditions and removals. The event that replaces it followed only joins.

**Fix.** One function decides on both. A condition or a removal after which the fleet can make the change emits the event.

**Test.** `TestEndOfTheLastOutdatedAgentAsksALargeFleetForRoutesOnDemand`.

**Cost.** None.
