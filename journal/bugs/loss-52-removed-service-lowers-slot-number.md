# LOSS-52: a removed service of the same image lowered a slot number

Found by a developer (a model), by reading the code.

**Trigger.** Two services with one image use `data-{{.Task.Slot}}` in different slots. Both are removed, and the one with the higher slot is created again.

**Effect.** It took the lower slot, with the other service's volume. Seeds 23140, 43142, 51627 and 68853 of `TestRandomHistoriesWithNewArgumentsKeepEachVolume`
showed the reverse: a renamed service that was scaled to 0 while its lowest slot was pending returned without that slot.

**Cause.** A pending slot leaves no claim, so both cases had equal claims. The fix of [LOSS-49](loss-49-rename-with-new-argument-leaves-host-path.md) told them apart by
release times, but a removal can release a claim several blocks after the rename.

**Tried.** Preferring the same command lost the data of a rename with a new argument (seed 502). Always preferring the service's own name lost that of a rename to an earlier
name (seed 5922 with transfers). Resuming a pending slot only if its volume was idle skipped that slot (seed 1700 with transfers).

**Fix,** from feature level 4. A claim records the range of its service's lower slots. `listOriginClaims` selects the services that a new one may continue, and only their slots
count. If their data begins in different slots, the new service waits and says so.

**Tests.** `TestRecreatedServiceKeepsItsSlotBesideARemovedOneWithItsImage` and the tests after it in `volume_slot_number_test.go`. The operator of the histories with transfers
now also runs the move that the new message names.

**Cost.** Two fields in a claim, and that wait. A move selects only the lower slot. The higher one needs the previous name and command or, if the commands are equal, a constraint to its worker.

**A later find,** by an independent tester of the volumes (a model). The wait ended when the service with the lower slot was created again, and the task then started beside it.
It now continues. A running service with another environment also no longer lowers the number (`TestAmbiguousSlotNumberStillWaitsAfterTheSiblingIsCreatedAgain`).

Another independent tester (a model) found the same cause in an earlier build: a service that was renamed with another image, and removed while slot 1 was pending, returned without
that slot (`TestSlotThatWasPendingSinceARenameReturnsAfterARemoval`).
