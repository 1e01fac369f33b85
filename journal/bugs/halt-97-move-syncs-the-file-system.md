# HALT-97: a move writes back the target's whole file system (open)

**Found** in the analysis of [TEST-25](test-25-shared-file-system.md).

**Trigger.** Other programs have gigabytes of dirty pages on the file system of the target's store.

**Effect.** Their syncs slow down until those are written, and so do the syncs of a manager on that file system. In TEST-25, 4.8 GiB took 38 s, and a probe's worst fsync rose from under 50 ms to 390 ms.
In the last pass, the stopped tasks wait for that too. No data is lost.

**Cause.** Each pass ends with `syncfs`.

**Why it is not fixed.** An fsync for each file costs a flush of the disk for each, and the first pass may have millions. It also reaches neither symbolic links nor what an earlier connection has left
unsynced. A fix would sync only the changed files in later passes, and needs tests with power losses, because the target's statement commits the move. It was not built.

**Workaround.** Give the store a file system of its own.

**Test.** `TestPassLeavesTheDirtyPagesOfOtherProgramsAlone` is expected to fail.
