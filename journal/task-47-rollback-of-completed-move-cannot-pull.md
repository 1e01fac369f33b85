# TASK-47: a rollback to another registry cannot pull (open)

Found by an independent tester of recent fixes (a model), in 2 of 2 runs.

**Trigger.** `service rollback` after a completed update to another private registry.

**Effect.** Workers without the image cannot pull it.

**Cause,** by reading. Without a fallback, a rollback keeps the current spec's secret versions, whatever the target's registry.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `access/rollback-of-completed-move-cannot-pull.sh` in `internal/e2e/knownissues/testdata` to fail.
