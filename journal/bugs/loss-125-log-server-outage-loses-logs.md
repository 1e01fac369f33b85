# LOSS-125: a task's logs were deleted if its log server was down at its exit (partly fixed)

**Found by** an independent tester of the contracts with other programs (a model).

**How it showed.** A task with the log driver `syslog` failed while its server was down. `service logs` printed none of its 100 lines, without a warning.

**Cause.** The engine starts the log driver again to read the cache of a stopped container. After that error, the agent removed the container with the only
local copy.

**Fix.** If the engine fails to return the output of a stopped container, the agent reads the files of that cache itself. It needs no server for that, and the removal does not wait.
An agent that cannot reach those files keeps the container, and retries for two minutes. After that it marks the gap in the log, so that `service logs` warns and exits with 1.

Keeping the container until the server returns would need no files. Each restart of a failing task would then leave one, without a bound, and each would block the removal of its volumes.

**Tests.** `TestOutputOfATaskThatExitsWhileItsLogServerIsDownIsKept`, with a real engine, and `TestRemovalWaitsForOutputThatTheEngineCannotRead`.

**Cost.** The agent depends on the name and the format of the engine's cache, which were tested with release 20.10. If the files have another name, it retries as before.

**Second fix, for the lines of the outage.** The engine does not cache a line that the log driver has failed to send, so those lines reached neither the server nor the agent, and `service logs` had no warning.
An independent tester of volumes and logs (a model) found 201 of 300 lines. A `log-collector` now attaches to the container before its start, and writes the task's log beside the log driver. The log then depends on neither the server nor
the engine's files, so this also covers an agent without privileges.

The mode `non-blocking` has a complete cache, but cannot be the default: its buffer drops lines for a slow server, and a task can make it [exceed its size](../../docs/internals/docker-driver.md#probes-and-logs).
An attachment in the agent itself would block the task while the agent is paused, and lose lines at each restart.

`TestOutputThatATaskWritesWhileItsLogServerIsDownIsKept` fails without the collector. `TestLogOfATaskWithALogServerHasEachLineOnceAcrossRestarts` and `TestKillOfTheLogCollectorLeavesAGapAndTheLaterLines` check the change to the cache,
and `TestAgentReadsTheEngineCacheWhileTheLogServerIsDown` now checks the first fix.

Each task with a log server costs one process, with about 7 MB of private memory. A collector that is stopped blocks its task after about 1 MB of output. The timestamps are those of the collector. A kill of the collector, or a power loss, marks a gap, at which
lines can also repeat. An agent that returns to release 0.5.0 copies the lines of a running collector a second time.

An independent tester of this fix (a model) found two regressions before any release. A disk that was full for 4 s ended every collector. The output now waits in memory, up to 16 MiB, above which a gap replaces its older half
(`TestOutputWaitsInMemoryWhileTheLogIsNotWritable`). After a return to 0.5.0 and a second upgrade, the agent copied beside the collector, because the record had lost its flag. The collector's own file now decides
(`TestRunningCollectorOwnsTheLogWhateverTheRecordSays`).

**What remains.** The attachment ends with the engine. After a live restore, or a kill of the collector, the rest of that container's output comes from the cache, with both earlier faults: it lacks the lines of an outage, and an agent
that cannot read its files loses the unread lines if the server is down for 2 minutes after the exit. `TestOutputOfAnOutageOfTheLogServerAfterALiveRestoreIsKept` and `TestOutputOutlastsALongOutageOfTheLogServer` are expected to fail.

A second attachment was rejected by reading. The engine passes the waiting output to the log driver before it serves any request, so the cache must supply that part. The attachment has neither timestamps nor offsets, so the two could be
joined only by guessing from their content. A busy task would get a gap or repeated lines at each live restore, where its log is now exact.

A task that exits [on a full disk](loss-156-exit-on-a-full-disk-loses-logs.md) or [while its log server hangs](loss-157-hung-log-server-loses-last-lines.md) has an entry of its own.
