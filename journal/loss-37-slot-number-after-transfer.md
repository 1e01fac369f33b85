# LOSS-37: the only replica keeps a higher slot after a transfer (open)

**Found by** the random data histories.

**How it showed.** Of the first 100,000 seeds of `TestRandomHistoriesWithTransfersKeepEachVolume`, 8323, 46337 and 60448 fail the final check of the slot
number. None has two writers or an outdated copy.

**Cause.** The old service ran slot 1 during the transfer of volumes for each slot, and its receiver kept slot 2 with that slot's data. Slot 1's data stays
in its volume, unused.

**Not fixed yet.** No fix was attempted.

**Test.** `TestOnlyReplicaHasTheLowestSlotWithDataAfterATransfer` is expected to fail.
