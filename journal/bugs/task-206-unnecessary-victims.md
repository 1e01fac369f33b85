# TASK-206: preemption stops one large victim for each small replica

Found by an independent tester of orchestration (a model), in release 0.5.0.

**How it shows.** Four replicas of 1 CPU are pending, and four `low` tasks of 4 CPUs fill the cluster. All four are stopped, although one would suffice. A job loses its progress.

**Cause.** `listCandidates` omits a victim that another claim has, and `measureDeficit` still counts its whole reservation. What it frees beyond that claim is never counted.

**Fix.** At level 6, a claim stores its share of each victim, and the rest of a stopping victim is a candidate for any other replica. Such a plan stops nothing, so it is preferred. At each exit, every claim reserves its own share.

**Tests.** `TestOneLargeVictimMakesRoomForSeveralReplicas`, `TestServicesShareAVictimWhoseResourcesNoOtherReplicaTakes` and `TestClaimsReserveTheirSharesOfEachExit`.

**Cost.** A claim grows by about 8 bytes for each victim. A search still compares at most 256 workers, and does not see the rest of a victim beyond those.
