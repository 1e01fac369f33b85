# TASK-37: an exchange of volumes stalls with several replicas each (open below level 5)

Found by an independent tester of the volumes (a model).

**Trigger.** One deploy exchanges the volumes of two services that have more replicas than their update parallelism.

**Effect.** Both updates wait until their progress deadlines. Release 0.3.0 finishes, because it waits for no writer.

**Cause.** Each batch waits for all old tasks of the other service, and `isInWaitCycle` stops only the tasks of the batch.

**Fix.** `breakRolloutDeadlock` follows the waits from batch to batch, and stops the task that closes a cycle.

**Cost.** Such an update exceeds its parallelism: no order of stops keeps both services available with one writing service for each volume.

**Test.** `TestServicesWithSeveralReplicasExchangeTheirVolumes`.

**Missed cycles.** Random faults during an exchange, by a developer (a model), showed cycles that closed without a reconciliation of either service, as at a worker's
return. A service whose batch may wait for a volume is now reconciled every 5 s (`TestExchangeContinuesAfterTheReturnOfItsWorker`).
The parallelism also canceled, without end, the held successor of a task that closes a cycle. `endsDeadlock` exempts it
(`TestExchangeOfGlobalServicesCompletesWithBatchesOnDifferentWorkers`).

**Still open.** An independent tester of the volumes (a model) showed that a mistyped image stopped all replicas, so the fix applies only while the
images stay the same. `TestExchangeOfVolumesWithANewImage` is expected to fail. The same tester saw `stack deploy` exit with 6 before a successful exchange had finished.

**Tried and undone.** Commit b361e662 held a successor beside a blocking task, and stopped the cycle's tasks once one worker had pulled each new image. Exchanges
then completed, except between full workers. Another independent tester (a model) showed that an image which a second worker cannot pull left one service
without replicas: the other one's update paused, and its old tasks blocked all successors. A pull on each worker would not prevent that for an image that
fails at its start. The stall costs only one batch (`TestExchangeKeepsItsParallelismIfAPulledImageFails`).

## From feature level 5

Rule 7 of [volume objects](../volume-objects.md) stops the tasks of a service that has left a volume's writer set, so no cycle of waits has to be found. As a cost, an
exchange with an image that fails stops both services: no order of stops keeps both available with one writer for each volume.

**Tests.** `TestServicesWithSeveralReplicasExchangeTheirVolumesAndImages`.
