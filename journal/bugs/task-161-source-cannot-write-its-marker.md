# TASK-161: the tasks of a move stay stopped while its source cannot write (partly fixed)

**Found** as a stated limit of the fix of [TASK-114](task-114-move-from-a-full-disk.md).

**Trigger.** The source's store is read-only, or is full on a file system that copies on write, so that the spare marker does not help.

**Effect.** The data is copied and the tasks stop, but the move does not end. After `--cancel` the tasks do not start either. No data is lost, and the pending reason names the worker.

**Cause.** The tasks stop in the block that orders the inactive markers. A cancellation orders active ones, and a task starts only once those are confirmed.

**Fix.** Before each pass beside running tasks, the source opens its marker for writing. On a read-only disk that fails, and cancels the move before any task stops.

**Rejected.** A trial write to the spare would detect a full disk too. But Btrfs overwrites a preallocated extent in place only once, so the trial could take the write that the move needs.

**What remains.** The full disk that copies on write, and one that becomes read-only after the last check. The tasks continue once the disk is writable. A complete fix would confirm the markers before the stop,
which changes what a restore may conclude from them.

**Tests.** `TestMoveFromAReadOnlyDiskFailsBeforeTheTasksStop`. `TestCancelledMoveRestartsItsTaskIfTheSourceCannotWrite` is expected to fail. No test has a file system that copies on write.
