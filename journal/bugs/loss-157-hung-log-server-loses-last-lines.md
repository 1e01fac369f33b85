# LOSS-157: a task that exits while its log server hangs loses its last lines (partly fixed)

**Found by** an independent tester of the fix of [LOSS-125](loss-125-log-server-outage-loses-logs.md) (a model).

**How it showed.** A log server stopped reading, and a task wrote until it blocked and was stopped. Its last 617 to 629 lines (128 KB) were missing, and `service logs` exited with 0. Release 0.5.0 does the same.

**Cause.** The engine feeds the log driver and the collector from one copy, which blocks once 1 MB waits for the log driver. It discards the content of the container's pipes 2 s after the exit, and reports nothing.

**Fix of the silence.** The agent marks a gap, so that `service logs` warns and exits with 1. That needs a log of at least 1 MB, and a stream that ends 2 s or more after the exit. An overloaded engine also ends a stream late, so the agent
then reads the end of the engine's cache. If the last 30 messages that were stamped in time are in the last 500 KB of the log, and less than 500 KB follows them, the log driver had no backlog, and there is no gap.
A first version took any late message for a backlog. It marked a false gap beside a paused engine, which stamps an unterminated last line at the end of the stream. While the server still hangs, the engine returns no cache, and the agent marks
the gap 5 s after it has reported the exit.

**Tests.** `TestLateEndOfTheStreamIsAGapOnlyAfterABacklogOfTheLogDriver` and `TestStreamThatStaysOpenAfterTheExitIsAGap`. `TestLastOutputOfATaskThatExitsWhileItsLogServerHangsIsKept` requires the gap from a real engine, and is expected to fail for the lines.

**Cost.** A task with 1 MB of output gets a gap without a loss if the engine hangs or misses its exit, or if the engine is 2 s late while the log server is down.

**What remains.** The lines are lost. They are in the pipes and the buffer of the container's shim, which no request to the engine returns. Reading those pipes would need root and would compete with the engine, and it was not attempted.
The mode `non-blocking` avoids the block, but drops lines from its own buffer. There is no gap if the task has no collector, as after a live restore, or if the server never takes the backlog and the last 30 lines that it took in time recur in the end of the log.
