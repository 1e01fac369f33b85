# TASK-206: preemption stops one large victim for each small replica (open)

Found by an independent tester of orchestration (a model), in release 0.5.0. No fix was attempted.

**How it shows.** Four replicas of 1 CPU are pending, and four `low` tasks of 4 CPUs fill the cluster. All four are stopped, although one would suffice. A job loses its progress.

**Cause.** `listCandidates` omits a victim that another claim has, and `measureDeficit` still counts its whole reservation. What it frees beyond that claim is never counted.

**Test.** `TestOneLargeVictimMakesRoomForSeveralReplicas` is expected to fail.
