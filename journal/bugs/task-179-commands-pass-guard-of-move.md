# TASK-179: two commands passed the guard of a move

**Found by** an independent tester (a model), on real processes of release 0.5.0.

**How it showed.** During a move, an update that removed a service's last mount was accepted, and its automatic rollback was then rejected. `volume rm --copy` was accepted too.

**Cause.** The admission of volumes reads only services that still have a mount. The removal of a copy had no check.

**Fix.** At feature level 6 both are rejected, and so is a rollback that removes the last mount.

**Tests.** `TestMoveRejectsTheRemovalOfACopyOrOfTheLastMount`.

**The guard also rejected too much.** An independent tester of the operator's tools (a model) could neither restore nor deploy a stack that had been removed during a move, so it stayed down until the move ended.
From level 6, a restored service, and a new one whose moving volume has no service, join the move like a scale-up. The test is `TestServiceThatIsCreatedAgainDuringAMoveFollowsItsData`.
