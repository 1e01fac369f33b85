# LOSS-58: a restart returned to a volume that a higher slot had taken over

Found by a developer (a model), with random faults during simulated exchanges of volumes: 13 of 3,000 histories. It was not run on real processes.

**Trigger.** One deploy passes a volume between services with several replicas. A task of the previous writer is in its restart delay, or its worker is evicted,
and the receiver starts in a slot other than its lowest, as it does if that slot's task has exited.

**Effect.** The earlier revision restarts on the volume, beside the receiver.

**Cause.** The receiver marks only the claim with its own slot number, and `isTakenOver` reads only the slot's own claim and the first one.

**Fix.** `isPassedOn` also reads the claims with the slot numbers of the active writers, if the previous writer still has those slots. No history of 9,000 had two writers afterwards.

**Test.** `TestRestartDoesNotReturnToAVolumeThatAHigherSlotHasTakenOver`.

**Cost.** A slot of an earlier revision reads the writers of a dropped volume once more.

**A reverted exchange.** An independent tester of the volumes (a model) showed the same cause on real processes: after a return to the previous stack file, the earlier
writer started beside the receiver's higher slot. `supersedeFirstClaim` now marks the first claim too (`TestRevertedExchangeWaitsForAHigherSlotThatHasTakenOver`).
Of 3,000 random histories with such returns, 7 had two writers of a shared volume before, and none afterwards. Three with local volumes did not complete, with or without
the fix, and have not been analyzed.

**A regression** of this fix was found by another tester (a model). The scale-up of a service that had always shared the volume counted as a takeover, so no replica of
a paused update restarted. A task that starts beside a running writer now marks nothing (`TestScaleUpBesideAPausedUpdateTakesNoSharedVolumeOver`).
That tester also showed the reverted exchange with a slot that the other service lacks. `supersedeDroppedVolume` covers it (`TestRevertedExchangeWaitsForASlotThatHasNoCounterpart`).
The exception for sharing also hid the takeover by a move, so a rollback gave two writers. A third tester (a model) found that (`TestMoveBeforeThePreviousWriterStopsIsATakeover`).
