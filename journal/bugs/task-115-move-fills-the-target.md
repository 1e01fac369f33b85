# TASK-115: a move that did not fit filled the disk of the target's other volumes

**Found by** an independent tester of moves (a model), on real processes, before release 0.5.0.

**How it showed.** A move of 400 MiB to a store of 200 MiB left 0 bytes free until its cancellation had deleted the incomplete copy. Any other write to that store fails meanwhile.

**Cause.** The target wrote until `ENOSPC`.

**Fix.** Before each frame, the target checks that 5% of the bytes and the inodes are free, or 1 GiB and 65,536 inodes. The frames in progress can take about 16 MiB of that. The same move then left 7 MiB.

**Rejected.** A check of the total size at the start misses other moves, and a volume that grows.

**Cost.** One `fstatfs` for each frame. A move that would leave less is cancelled.

**Test.** `TestTransferThatDoesNotFitLeavesRoomForOtherWriters`.
