# LOSS-44: two writers if equal variables have another order (open)

Found by an independent tester of the volumes (a model), in 2 of 2 runs.

**Trigger.** A service with the same environment in another order takes a shared volume over, and the old one is scaled up.

**Effect.** Both write the volume.

**Cause,** by reading. A regression from the fixes of [TASK-42](task-42-transfer-rules-block-sharing.md). The comparison of the environments depends on their order.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `transfers/takeover-with-reordered-variables.sh` in `internal/e2e/knownissues/testdata` to fail.
