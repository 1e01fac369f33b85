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

**What remains.** An agent with neither root nor `CAP_DAC_OVERRIDE`, or without the engine's data directory, still loses the unread lines after a longer outage. `TestOutputOutlastsALongOutageOfTheLogServer` is expected to fail.
The engine does not cache a line that the log driver has failed to send, so the lines that a task writes during the outage reach neither the server nor the agent.
That also holds for an agent that is root, and `service logs` has no warning. An independent tester of volumes and logs (a model) found 201 of 300 lines, and all of them with the option `mode=non-blocking`.
`TestOutputThatATaskWritesWhileItsLogServerIsDownIsKept` is expected to fail. No fix was built. That mode cannot be the default, because its buffer drops lines for a slow server, and a task can make it
[exceed its size](../../docs/internals/docker-driver.md#probes-and-logs). The agent would have to read each task's output beside the log driver.
