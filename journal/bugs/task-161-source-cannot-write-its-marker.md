# TASK-161: the tasks of a move stayed stopped while its source could not write

**Found** as a stated limit of the fix of [TASK-114](task-114-move-from-a-full-disk.md).

**How it showed.** The source's store was read-only, or full on a file system that copies on write, so that the spare marker did not help. The data was copied and the tasks stopped, but the move did not end.
After `--cancel` the tasks did not start either. No data was lost.

**Cause.** The tasks stop in the block that orders the inactive markers. A cancellation orders active ones, and the agent started a task only once it had written those.

**Fix.** Before each pass beside running tasks, the source opens its marker for writing. On a read-only disk that fails, and cancels the move before any task stops. If a later write fails, feature level 6 cancels the move.
At every level, the agent then mounts the copy without the new marker, if the stored one names the same instances and is either active or that of the stop. A restore takes both for a copy that may have the newest data.
The order stays failed, and the agent retries it.

**Rejected.** A trial write to the spare would detect a full disk too. But Btrfs overwrites a preallocated extent in place only once, so the trial could take the write that the move needs.
Reporting the order as done would be wrong after a rename whose directory was not synced: a power loss would bring back an inactive marker that no order replaces.

**Cost.** A restore from the time in which the marker of the stop remains makes the instance `lost` until `volume select`, although the move was cancelled.

**Tests.** `TestMoveFromAReadOnlyDiskFailsBeforeTheTasksStop` and `TestCancelledMoveRestartsItsTaskIfTheSourceCannotWrite`. While the second was expected to fail, it would also have failed with this fix, because
its fake managers did not send the task's spec again. No test has a file system that copies on write.
