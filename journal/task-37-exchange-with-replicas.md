# TASK-37: an exchange of volumes stalls with several replicas each (partly fixed)

Found by an independent tester of the volumes (a model).

**Trigger.** One deploy exchanges the volumes of two services that have more replicas than their update parallelism.

**Effect.** Both updates wait until their progress deadlines. Release 0.3.0 finishes, because it waits for no writer.

**Cause.** Each batch waits for all old tasks of the other service, and `isInWaitCycle` stops only the tasks of the batch.

**Fix.** `breakRolloutDeadlock` follows the waits from batch to batch, and stops the task that closes a cycle.

**Cost.** Such an update exceeds its parallelism: no order of stops keeps both services available with one writing service for each volume.

**Test.** `TestServicesWithSeveralReplicasExchangeTheirVolumes`.

**Still open.** An independent tester of the volumes (a model) showed that a mistyped image then stopped all replicas, so the fix applies only while the
images stay the same. `TestExchangeOfVolumesWithANewImage` is expected to fail; it needs a pull before the slot may start. The same tester saw
`stack deploy` exit with 6 before a successful exchange had finished.
A prototype held a successor beside each blocking task until its image was pulled, and passed that test. It needs a new field in `RolloutRecord`, and is
not merged.
