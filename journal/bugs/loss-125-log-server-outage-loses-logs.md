# LOSS-125: a task's logs were deleted if its log server was down at its exit (partly fixed)

**Found by** an independent tester of the contracts with other programs (a model).

**How it showed.** A task with the log driver `syslog` failed while its server was down. `service logs` printed none of its 100 lines, without a warning.

**Cause.** The engine starts the log driver again to read the cache of a stopped container. After that error, the agent removed the container with the only
local copy.

**Fix.** The agent keeps the container, and retries for two minutes. After that it marks the gap in the log, so that `service logs` warns and exits with 1.

**Tests.** `TestRemovalWaitsForOutputThatTheEngineCannotRead` in `internal/worker/driver/docker`.

**Cost.** The removal of such a container, and with it an offline restart, can take two minutes longer.

**What remains.** A longer outage still loses the lines that nobody had read. `TestOutputOutlastsALongOutageOfTheLogServer` is expected to fail.
