# LOSS-28: a rollback during a volume's transfer gives an empty volume or two writers (partly fixed)

Found by an independent tester of the volumes (a model).

**Trigger.** One deploy moves a volume to a new service, and the old service's update is rolled back.

**Effect.** The new service starts on an empty volume, or both write it.

**Cause.** The rollback gives the volume back to the old service, so both count as running writers, which are not drawn to one worker and do not wait
for each other.

**Fix.** [LOSS-30](loss-30-rollback-during-volume-transfer.md) fixes the automatic rollback, and a manual one is now refused. A scale-up waits under the rule
of [LOSS-25](loss-25-rename-without-prune.md), whose remainder applies.

**Tests.** `TestManualRollbackDoesNotUndoAVolumeTransfer` and `TestScaleUpDoesNotUndoAVolumeTransfer`.

**Still open.** A scale-up before the takeover of a shared volume: `TestScaleUpBeforeTheTakeoverOfASharedVolume` is expected to fail.
