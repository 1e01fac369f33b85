# CLIENT-32: a global job's wait misses a drain (open)

Found by an independent tester of recent fixes (a model), in 4 of 40 waits.

**Trigger.** One worker is drained and another is activated at the same moment, during the wait for a global job.

**Effect.** The exit code can be 0, although the drained worker's task did not complete.

**Cause,** by reading. The wait detects only a fall of `DesiredTasks` between two statuses.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues`, with `-extended`, expects `operations/global-job-wait-misses-exchange.py` in `internal/e2e/knownissues/testdata` to fail.
It is a race, which did not show in 32 waits on an idle machine.
