# TASK-37: an exchange of volumes stalls with several replicas each (partly fixed)

Found by an independent tester of the volumes (a model).

**Trigger.** One deploy exchanges the volumes of two services that have more replicas than their update parallelism.

**Effect.** Both updates wait until their progress deadlines. Release 0.3.0 finishes, because it waits for no writer.

**Cause.** Each batch waits for all old tasks of the other service, and `isInWaitCycle` stops only the tasks of the batch.

**Fix.** `breakRolloutDeadlock` follows the waits from batch to batch, and stops the task that closes a cycle.

**Cost.** Such an update exceeds its parallelism: no order of stops keeps both services available with one writing service for each volume.

**Test.** `TestServicesWithSeveralReplicasExchangeTheirVolumes`.

**New images.** An independent tester of the volumes (a model) showed that a mistyped image then stopped all replicas. No task of a cycle now stops beyond its
batch until a worker has pulled each new image: `startTrialPull` holds a successor of the blocking task, and `Rollout.HasPreparedTask`, a new field of
`RolloutRecord`, records its preparation. Tests: `TestExchangeOfVolumesPullsItsNewImages`, `TestExchangeWithOneMissingImageKeepsItsParallelismUntilItIsCorrected`.
An image that can be pulled but crashes stops all replicas of its service, and a missing one still costs the replica of one batch.

**Missed cycles.** Random faults during an exchange, by a developer (a model), showed cycles that closed without a reconciliation of either service, as at a worker's
return. A service whose batch may wait for a volume is now reconciled every 5 s (`TestExchangeContinuesAfterTheReturnOfItsWorker`).
The parallelism also canceled, without end, the held successor of a task that closes a cycle. `endsDeadlock` exempts it
(`TestExchangeOfGlobalServicesCompletesWithBatchesOnDifferentWorkers`).

**Still open.** The held task needs capacity on a worker that may run it, because its preparation creates volumes. Services that also exchange full workers
therefore stall: `TestExchangeOfFullWorkersWithNewImages` is expected to fail. The tester also saw `stack deploy` exit with 6 before a successful exchange had finished.
Two of 9,000 random exchanges stalled after the exit of a blocking task and the eviction of its held successor: the waiting slot had left its batch.
