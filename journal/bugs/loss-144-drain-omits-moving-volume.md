# LOSS-144: a drain and a removal omitted a volume whose move was unfinished

**Found by** an independent tester of the fixes (a model), as a gap in the fix of [LOSS-118](loss-118-drain-omits-idle-volume.md).

**How it showed.** During a detached `volume move`, `node drain` and `node rm` of its source exited with 0 and named nothing. The removal ended the move, so the only complete copy was on the removed machine.

**Cause.** The list of a worker's data excluded every instance with a move.

**Fix.** The list includes them. A drain that waits exits with 6 if a service needs such a volume, and a detached drain and `node rm` warn of it.

**Cost.** `node drain --move-volumes --detach` prints a warning for the moves that it has started.

**Test.** `TestDrainAndRemovalNameAVolumeWithAnUnfinishedMove`.
