# TASK-114: a move from a full disk stopped its tasks, and neither ended nor restarted them

**Found by** an independent tester of moves (a model), on real processes, before release 0.5.0.

**How it showed.** The source's store had no free block. The data was copied and the task stopped, but the move stayed in the phase Stopping. After `--cancel` the task did not start either.

**Cause.** The stop and the cancellation each need a new marker, which was written to a new file.

**Fix.** Each copy has an allocated spare file. After `ENOSPC` or `EDQUOT` the agent overwrites it, and exchanges it with the marker. The tester's move then took 2 s, also with the agent and the engine on that disk.

**Rejected.** Deleting a reserve file gives its room to whichever task writes first. Cancelling the move would leave the operator without a way off the full disk.

**Cost.** One more inode and block for each copy. A file system that copies on write may still refuse the write, and a read-only one always does ([TASK-161](task-161-source-cannot-write-its-marker.md)).

**Test.** `TestMarkersAreReplacedOnAFullDisk`.
