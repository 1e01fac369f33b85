# LOSS-38: a removed service ends the wait of a rename (open)

Found by an independent tester of the volumes (a model), in 2 of 2 runs.

**Trigger.** A service is renamed without `--prune`, and one with its image and command once ran beside it and was removed.

**Effect.** The new one reads the removed one's outdated data, or writes beside the old one.

**Cause,** by reading. A regression from the fixes of [TASK-42](task-42-transfer-rules-block-sharing.md). `replacesRemovedService` ignores the worker and the time of the removal.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `transfers/removed-service-ends-rename-wait.sh` in `internal/e2e/knownissues/testdata` to fail.
