# LOSS-43: two writers after a takeover within one stack (open)

Found by an independent tester of the volumes (a model), in 2 of 2 runs.

**Trigger.** One deploy created two services. One takes the volume over while the other has 0 replicas, and that one is scaled up.

**Effect.** Both write the volume.

**Cause,** by reading. A regression from the fixes of [TASK-42](task-42-transfer-rules-block-sharing.md). `isCreatedWith` also applies after a takeover.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `transfers/takeover-with-two-writers.sh` in `internal/e2e/knownissues/testdata` to fail.
