# NET-71: a guest with over 1,024 `lbswarm` services blocked the new routes of other tenants

Found in a review of the code (by a model), before any release.

**Trigger.** One tenant has more than 1,024 services with `traefik.swarm.lbswarm` on a shared network.

**Effect.** The proxy's worker did not follow another tenant's new service, so its virtual address had no destination. With 2,048 such services, each change of the view also filled the
requests of names, and a task's new name on a large network failed until the next poll.

**Cause.** Subscriptions were shared among networks, and all guests of a network are one scope, in which the earlier names won. The router also requested every such name of a view.

**Fix.** In a scope of guests, the prefix tree of [NET-11](net-11-resolved-names-leak.md) continues with the names, which start with their tenants' prefixes. The router requests the names of a view in that
order, at most 1,024 of a scope, and leaves room for 128 requests of tasks.

**Test.** `TestGuestWithManyBalancedServicesBlocksNoOtherTenant`.

**Cost.** The tenant above its share loses the routes of its last names, in alphabetical order within each branch, and no longer those of its newest.
