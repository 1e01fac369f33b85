# LOSS-28: a rollback during a volume's transfer gives an empty volume or two writers

Found by an independent tester of the volumes (a model).

**Trigger.** One deploy moves a volume to a new service, and the old service's update is rolled back.

**Effect.** The new service starts on an empty volume, or both write it.

**Cause.** The rollback gives the volume back to the old service, so both count as running writers, which are not drawn to one worker and do not wait
for each other.

**Fix.** [LOSS-30](loss-30-rollback-during-volume-transfer.md) fixes the automatic rollback, and a manual one is now refused. The check compares specs:
a first version read only the old service's claims, and the random histories got past it with a service that had never started. After a scale-up,
the service that starts second waits under the rule of [LOSS-25](loss-25-rename-without-prune.md). For a shared volume, a new service records the
stopped service with its program as its predecessor, and the two wait for each other.

**Cost.** Of two such services with a shared volume only one runs, until the waiting one is created again while the other runs.

**Limits.** A scale-up adds a second user, as any deploy does, if the programs differ. For a shared volume it also does if the environments differ, or the
old service has never written it.

**Tests.** `TestManualRollbackDoesNotUndoAVolumeTransfer`, `TestRollbackBeforeTheReceiverOfPerSlotVolumesHasSlots`, `TestScaleUpDoesNotUndoAVolumeTransfer`,
`TestScaleUpBeforeTheTakeoverOfASharedVolume` and `TestRandomHistoriesWithTransfersKeepEachVolume`.
