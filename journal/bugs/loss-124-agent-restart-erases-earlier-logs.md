# LOSS-124: a restart of the agent erased the logs from before an offline restart

**Found by** an independent tester of orchestration (a model).

**How it showed.** `service logs` had the lines of three runs. After a restart of the agent, it had only those of the newest.

**Cause.** An agent starts the log of an adopted container afresh. Only memory said that the file also held earlier runs.

**Fix.** The record of a restarted container has the size of the log at its creation, and an agent cuts the file back only to that.

**Tests.** `TestRestartOfTheAgentKeepsTheLogOfEarlierRuns` in `internal/worker/driver/docker`.

**Cost.** One optional field in the label of a container.
