# LOSS-42: two writers after a takeover by fewer replicas

Found by an independent tester of the volumes (a model), in 2 of 2 runs.

**Trigger.** A service with 2 replicas is scaled to 0, one with 1 replica takes its volume over, and the first is scaled up.

**Effect.** Both write the volume.

**Cause.** Slot 2 has no takeover marker and starts. Slot 1 follows through `HasAssignedWriter`.

**Fix,** from feature level 4. The marker of the first claim counts for every slot that may use its copy. Only a replica that writes the same copy ends the wait.

**Test.** `TestTakeoverByFewerReplicasDelaysAllSlots`.

**Cost.** An added replica without a worker waits too, although it might get another copy. Services with different environments still write a shared volume together, as [Volumes](../../docs/internals/level4-volumes.md#one-volume-several-services) says.
