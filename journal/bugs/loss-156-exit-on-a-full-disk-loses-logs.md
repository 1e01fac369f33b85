# LOSS-156: a task with a log server lost its last lines if it exited while the agent's disk was full

**Found by** an independent tester of the fix of [LOSS-125](loss-125-log-server-outage-loses-logs.md) (a model).

**How it showed.** A job exited while the agent's disk was full for 30 s. `service logs` printed 667 of its 2,000 lines and exited with 0, and the agent logged nothing. Release 0.5.0 loses them too, but logs an error.

**Cause.** The task's `log-collector` held the lines in memory. The agent waited 5 s for it, and then removed the container and the collector's state file, which ended the collector.

**Fix.** A collector with unwritten output stays until its write succeeds, or its log is deleted. Meanwhile it locks the log, and a read of the log's end fails, so that no reader takes the log for complete. A restart loop would accumulate such
processes, so at most 32 outlast their containers. Any other changes the log's mode and exits, and the next read turns that mode into a gap. Neither the lock nor the mode needs a free block.

Delaying the removal was rejected by reading. It would keep containers on a full disk without a bound, and delay each restart in place.

**Tests.** `TestUnwrittenOutputOutlastsTheRemovalOfTheContainer`, `TestCollectorWithoutASlotLeavesAGap` and `TestReadFailsAtTheEndOfALogWhoseCollectorWaitsForTheDisk`.

**Cost.** Up to 32 processes stay, each with about 7 MB and up to 16 MiB of output. The last chunk of such a task's log is unreadable until the disk has space. A kill of a collector that has outlasted its container, or a reboot, still loses
its lines without a gap. A task without a collector still loses its unread lines if it is removed while the disk is full, and the agent logs that error.
