# SEC-65: stopping tasks let a key hold any number of GPUs

Found by an independent tester of the clients (a model), in release 0.5.0.

**Trigger.** A key scales a service with a long grace period to 0, creates the next, and repeats that.

**Effect.** With a quota of 1 GPU, it held all GPUs of the cluster.

**Cause.** Quotas counted the reservations of replicas, and only the number of stopping tasks. From level 5, a stopping task keeps its reservation.

**Fix.** Each service sums the reservations of its stopping tasks, less those for which a replica may be waiting. At level 6, a command that may add a task is rejected while these keep the usage above the quota. Scale-downs and stop-first updates that reserve no more still apply.

That left a key a multiple of its quota: one command could move replicas between services, and a start-first update could stop all its predecessors. Rejecting such a command would make a stack's
rename impossible at the quota. The command therefore leaves the quota in each service whose tasks it starts. While the stopping tasks exceed that, the service places no task, takes no slot and moves nothing,
and checks again every 250 ms. It drops the quota when it has nothing left to start.

**Tests.** `TestQuotaCountsTheStoppingTasksOfTheSameCommand`, `TestStartFirstUpdateWaitsForItsStoppingTasksAtTheQuota`, `TestQuotaCountsTheReservationsOfStoppingTasks` and `TestQuotaLetsOneCommandMoveReplicasButNotAccumulateStoppingTasks`.

**Cost.** A key at its quota waits for exits before it adds tasks, and its start-first updates wait for the exits of each batch. That wait has no deadline, so a worker that is up and confirms no exit
prolongs it until that worker is removed. A service record grows by 64 bytes in memory. The quota does not cover the tasks that a drain, an eviction or a preemption stops.
