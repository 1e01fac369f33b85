# LOSS-65: a rename ignored the higher slot that had taken over the volume

**Found by** an independent tester of the operator's tools (a model), on the real programs.

**How it showed.** A database was created again without its mount, scaled from 2 replicas to 1, which kept slot 2, and got the mount back. After a rename, it
started empty on another worker.

**Cause.** `SeekClaimedSlot` and `ListCounterparts` read only the previous name's claim of slot 1, which slot 2 had taken over and which attracted nothing. The fix of
[LOSS-56](loss-56-outdated-claim-hides-newer-slot.md) covered only the opposite order of the slots.

**Fix,** from feature level 4. Both also read the lowest claim of a later service with that name, if it names the same worker and was that service's first slot.
Without those conditions, a second replica whose first one was pending would count as another copy, and make a rename wait.

**Test.** `TestRenameFollowsAHigherSlotThatHasTakenOverTheVolume` fails without the fix.

**Cost.** Up to 32 more index reads for a claim that is not current, which the block's budget does not count. A claim beyond those is not found.
