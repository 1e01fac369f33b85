# TASK-37: an exchange of shared volumes stalls with two replicas each (open)

Found by an independent tester of the volumes (a model). Release 0.3.0 finishes, because it waits for no writer.

**Cause.** `isInWaitCycle` releases only the slots of the batch. No fix was attempted.

**Test.** `TestExchangeOfVolumesWithTwoReplicas` is expected to fail.
