# SEC-65: stopping tasks let a key hold any number of GPUs (partly fixed)

Found by an independent tester of the clients (a model), in release 0.5.0.

**Trigger.** A key scales a service with a long grace period to 0, creates the next, and repeats that.

**Effect.** With a quota of 1 GPU, it held all GPUs of the cluster.

**Cause.** Quotas counted the reservations of replicas, and only the number of stopping tasks. From level 5, a stopping task keeps its reservation.

**Fix.** Each service sums the reservations of its stopping tasks, less those for which a replica may be waiting. At level 6, a command that may add a task is rejected while these keep the usage above the quota. Scale-downs and stop-first updates that reserve no more still apply.

**Test.** `TestQuotaCountsTheReservationsOfStoppingTasks` and `TestQuotaLetsOneCommandMoveReplicasButNotAccumulateStoppingTasks`.

**Cost.** A key at its quota waits for exits before it adds tasks. A service record grows by 56 bytes in memory.

**What remains.** One command may still move replicas between services, and one start-first update may stop all its predecessors, so a key can hold a multiple of its quota until those exit, but cannot repeat that. `TestQuotaCountsTheStoppingTasksOfTheSameCommand` is expected to fail.
