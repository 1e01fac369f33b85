# LOSS-66: a replica whose slot number has changed returns to an outdated copy (open below level 5)

**Found by** an independent tester of the operator's tools (a model), on the real programs.

**How it showed.** A database lost its mount, was scaled to 2 and 1, which kept slot 2, and got the mount back. It was moved, and scaled to 0 and 1. It then ran
as slot 1 on its first worker, without the writes since the move.

**Cause.** The move left the claim of slot 1 on that worker, and a scale-up begins with the lowest claim.

**Fix,** from feature level 4. A move of the lowest slot also moves the first claim of its name, if that is taken over and names the same copy. With a host path, slot 2
did not even return to the copy of slot 1, as the tester saw in a simulation. An only replica now follows a lower slot of its service there too.

**Tests.** `TestScaleUpFollowsTheMoveOfAHigherSlotThatHasTakenOverTheVolume` and `TestHigherSlotReturnsToTheHostPathOfItsService` fail without the fix.

**Cost.** Such a replica is pinned to the worker of its host path.

**Second fix.** An independent tester of claims (a model) found three more cases on the real programs.

- A renumbered slot that waited for its worker started empty after a scale-up, because `ListCounterparts` led only a service with one replica to its own lower slot.
  The lowest slot now follows that claim at any count (`TestScaleUpKeepsARenumberedSlotWaitingForItsVolume`).
- Since the first fix, a slot that is renumbered twice waits with "different copies" if a removed service has used its host path elsewhere. A scale-up started it empty
  in the same way (`TestScaleUpKeepsARenumberedSlotWaitingForAContestedHostPath`). The wait remains, and `service move` ends it
  (`TestRenumberedSlotIgnoresTheHostPathOfAnotherImage` is expected to fail). Undoing the first fix
  would let a renumbered replica with only a host path start empty.
- The moved first claim did not adopt a volume that was copied by hand, so its tasks failed with "not created by a worker". It now does
  (`TestScaleUpAdoptsTheVolumeThatAMovedHigherSlotHasAdopted`).

**What remains.** Scaling without the mount can also leave a slot that has used the volume before. That slot returns to its own copy, although another slot has newer
data. `TestReturnToAHigherSlotFollowsTheMoveOfALowerOne` is expected to fail. With a host path, the replica can also start empty if its slot is lower than the one with the data,
or if the service has had several replicas with the mount.

Of 5,000 generated histories with renames, moves and such scaling, 524 ended on a wrong worker before the fixes of LOSS-63, LOSS-65 and this one, and 203 after them.
None failed only after them. That count precedes the second fix.

**Rejected without a trial.** Deleting the claim that was taken over would let slot 1 start empty when the mount returns to two replicas. Moving the claims of higher slots
would separate stopped replicas from their copies.

## From feature level 5

With [volume objects](../volume-objects.md), slot N uses instance N, and a service with volumes has the slots 1 to N. An instance names one copy, so none is outdated.

**Tests.** `TestServiceThatRegainsItsMountReturnsToItsCopies`, `TestFirstVolumeRenumbersTheSlots`.
