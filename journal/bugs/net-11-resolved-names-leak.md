# NET-11: resolved names leak until no name of a large network resolves

Found by an independent tester of the service networks (a model).

**Trigger.** A worker's tasks resolve over 2,048 names in total, or a tenant has thousands of networks.

**Effect.** No further name of a large network resolves, or others' endpoints are stale.

**Cause.** The requests for names of small networks are never removed, and the resolver stops at 2,048. [key-shares.md](../key-shares.md) describes the
stale endpoints.

**Fix.** The agent removes the request for a name that a small network no longer has, and the oldest others once fewer than 256 of the 2,048 are free. Large networks share the
1,024 subscriptions evenly. The resolver is unchanged, so this also holds with one that 0.3.0 has started.

**Test.** `TestRequestsOfOtherNetworksLeaveRoomForANewName`.

**Cost.** If a network becomes large after such a removal, a client that kept the address must resolve the name again.

**Thousands of networks.** A poll holds at most 2,048 selections or 64 KiB, and a worker follows at most 4,096. The worker does not know tenants, but a tenant's networks start
with its prefix. So polls, subscriptions and requested names now alternate between the branches of the prefix tree of the networks' names, where all networks of one tenant are
one branch. Only a tenant above its share is delayed. `TestNetworksOfOneTenantDoNotDelayThoseOfAnother` and `TestNetworksOfOneTenantDoNotDisplaceTheSubscriptionsOfAnother` show it.
