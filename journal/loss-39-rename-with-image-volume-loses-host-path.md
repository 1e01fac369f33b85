# LOSS-39: a rename leaves a host path's data behind if the image has a `VOLUME` (open)

Found by an independent tester of the volumes (a model), in 2 of 2 runs.

**Trigger.** A service with a bind mount, whose image declares another `VOLUME`, is renamed without `--prune`.

**Effect.** The new one starts on another worker, or writes beside the old one.

**Cause,** by reading. A regression from the fixes of [TASK-42](task-42-transfer-rules-block-sharing.md). `writesOtherVolume` counts generated volumes.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `transfers/rename-with-image-volume-loses-host-path.sh` in `internal/e2e/knownissues/testdata` to fail.
