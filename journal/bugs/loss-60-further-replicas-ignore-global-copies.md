# LOSS-60: after a change from global to replicated, the replicas after the first started empty (open below level 5)

Found by an independent tester of the clients' records (a model), in 2 of 2 runs.

**Trigger.** A global service has data on two workers, and is deployed again with 2 replicas.

**Effect.** Slot 1 waited for a selection, and slot 2 started on a third worker with an empty volume.

**Cause.** Only the first slot read the claims of a global service, and its move gave up all other copies.

**Fix,** from feature level 4. A further new replica waits for `service move` while a copy remains for it. A move gives up the other copies only when every slot has one.
The last copy does not attract such a replica, because the first may be waiting for that copy too.

**Tests.** `TestFurtherReplicasWaitForTheCopiesOfAGlobalService`, and the others in `volume_global_copies_test.go`.

**Cost.** One move for each replica, until no copy remains.

**Not fixed.** A replica that already runs, and gets the mount in an update, does not wait. Nor does one that a scale-up adds after all slots have been moved,
because those moves gave up the other copies. `TestScaleUpAfterAChangeOfModeWaitsForTheRemainingCopy` is expected to fail.

**A failed attempt.** A move reserved the other copies even if every slot had one. That test passed, but `TestFurtherReplicasIgnoreTheGlobalCopiesThatNoSlotHasSelected` failed:
a plain scale-up, however much later, waited for a copy that the operator had passed over. The two histories differ only in a drain and the number of replicas, which say nothing
about the copy, so the attempt was dropped. A fix needs a move that states whether the other copies are given up.

**A later find,** by an independent tester of the volumes (a model). The first fix took every contested copy for a remaining one, so the scale-up of an unrelated running service waited.
A claim now names the service whose move has reserved it (`TestFurtherReplicasIgnoreTheGlobalCopiesThatAnotherServiceHasContested`).
Another tester (a model) found that each further replica waited for the copy of a removed worker (`TestFurtherReplicasDoNotWaitForTheGlobalCopyOfARemovedWorker`).
The first remedy also ended a wait at a later `node rm`, which a further tester (a model) found (`TestRemovalOfAWorkerDoesNotEndTheWaitForItsGlobalCopy`).
The second gave up the copy of a worker that had joined again (`TestGlobalCopyOfARejoinedWorkerRemainsForAFurtherReplica`). A copy whose worker is removed at the time
of the first move is still given up.

**Also open,** from that tester, without an attempt: if a second global service with that volume changes its mode too, replica 2 of either can start empty. A reader does not wait, and
its claim then places the writer. The moves of one writer give up the other's copies. A global service that was removed before the raise has left no record at all.

## From feature level 5

With [volume objects](../volume-objects.md), the copies of a global service are unnumbered instances. While one remains, a command that needs a new instance is rejected,
and names `volume select` and `volume rm`.

**Tests.** `TestEachReplicaAfterAChangeOfModeNeedsASelection`.
