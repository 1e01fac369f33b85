# LOSS-140: a restart of the agent deleted copied log lines and their gap marks

**Found by** an independent tester of undo and jobs (a model).

**How it showed.** With three `json-file` files of 10 MB, `service logs` had 600,000 lines before a restart of the agent and 338,450 after it, with exit code 0.

**Cause.** The position of the copy was only in memory. A new agent truncated the log, and copied again what the engine still had.

**Fix.** A new agent keeps the log up to its last complete line, reads all that the engine has, and appends what follows that line. If the engine no longer has the
line, the agent marks a gap. A stored position was rejected, because the agent of release 0.5.0 leaves none, and a crash can separate it from the log.

The tester also saw `service logs --since` exit with 1 for a gap before that time. The client now gives a gap the time of the next line, and `--since` omits older gaps.

**Tests.** `TestRestartOfTheAgentKeepsTheLinesThatTheEngineHasDiscarded` in `internal/worker/driver/docker`, and `TestGapHasTheTimeOfTheNextLine` in `client`.

**Cost.** The first read after a restart also scans the task's log file. Output that the engine discards before the first read of a container is still not marked.
