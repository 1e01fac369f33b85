# TASK-37: an exchange of volumes stalls with several replicas each

Found by an independent tester of the volumes (a model).

**Trigger.** One deploy exchanges the volumes of two services that have more replicas than their update parallelism.

**Effect.** Both updates wait until their progress deadlines. Release 0.3.0 finishes, because it waits for no writer.

**Cause.** Each batch waits for all old tasks of the other service, and `isInWaitCycle` stops only the tasks of the batch.

**Fix.** `breakRolloutDeadlock` follows the waits from batch to batch, and stops the task that closes a cycle.

**Cost.** Such an update exceeds its parallelism: no order of stops keeps both services available with one writing service for each volume.

**Test.** `TestServicesWithSeveralReplicasExchangeTheirVolumes`.
