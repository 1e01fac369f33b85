# NET-70: the join of worker 4,097 could cut tasks off from hosts in the address range

Found by a model, before any release.

**Trigger.** A fleet grows beyond 4,096 container workers while a subnet of its address range belongs to none of them, as with a /8, and tasks use a host in such a subnet.

**Effect.** The cluster changed to routes on demand for good, and the tasks lost that host.

**Cause.** Routes on demand capture the whole range, and a full mesh only the subnets of workers. The automatic change looked only at the number of workers.

**Fix.** The change is automatic only if container workers have every subnet of the current and the previous range. That holds for the default range, whose 3,968 subnets such a fleet has filled, unless process workers hold some.
Otherwise the full mesh stays, and the event `network.full-mesh-outgrown` names the range and the command.

**Test.** `TestJoinKeepsTheFullMeshWhileTheAddressRangeCanHaveOtherHosts`.

**Cost.** Such a fleet has the costs of a full mesh until an administrator acts. As at any size, each join takes the worker's own /22, and the change also captures the rest of the reserved block 240.0.0.0/4, in which the fleet already has subnets.
