# LOSS-37: a new slot missed the number of its volume

**Found by** the random data histories.

**How it showed.** Of the first 100,000 seeds of `TestRandomHistoriesWithTransfersKeepEachVolume`, 8323, 46337 and 60448 ended with data in slot 1 and
the only replica in slot 2.

**Cause.** The receiver was right. The database had begun in slot 2, and the old service later started slot 1 on an empty or unrelated volume.
`SeekClaimedSlot` ignored most volumes that were in use, so a backup or a job made the same mistake. It also counted other programs once a claim was
contested, and a first slot without mounts ignored the revision that a rollback restores.

**Fix.** A volume for each slot selects the number whether or not it is in use, unless the service has current data of its own. The volumes of other
programs yield. A first slot without volumes is numbered by the newest revision with further mounts.

**Tried.** Refusing the rollback fixed 60448, but not 9104, whose receiver has no replicas.

**Tests.** `volume_slot_number_test.go` and `TestRecordedHistoriesWithTransfersKeepEachVolume`. The oracle now rejects every start below the first slot
with data, and not only at the end of a history.
