# TASK-48: a start that times out runs twice (open)

Found by an independent tester of recent fixes (a model), in 2 of 2 runs.

**Trigger.** containerd hangs for over 2 minutes during the start of a task on the host's network.

**Effect.** The task runs but is reported as failed, so a job runs twice.

**Cause,** by reading. The docker driver records the timeout as a failure, although the engine still completes the start.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues`, with `-extended`, expects `transfers/pending-host-start-runs-twice.sh` in `internal/e2e/knownissues/testdata` to fail.
