# LOSS-151: a restore started a replica on its older copy if the newer one was missing

**Found by** the volume oracle, in 1 of 30,000 histories at level 6 (seed 7003864).

**How it showed.** After the backup, an instance moved away from a store that was unreachable, whose marker thus stayed active. The data of the new copy was then destroyed. The restored cluster silently started the replica on the old copy.

**Cause.** The marker of a missing copy never counted as active, although it still shows that the instance has left the copy of the backup.

**Fix.** From feature level 6, such a marker makes the instance `lost` if the backup lacks that copy or that version of its marker. `volume select` then returns to the older copy.

**Cost.** None beyond that selection.

**Test.** `TestRestoreDoesNotReturnToAnOlderCopyIfTheNewerOneIsMissing`.
