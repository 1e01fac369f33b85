# TASK-31: one down worker blocks every new writer of a shared volume (open)

Found by an independent tester of the volumes (a model).

**Trigger.** A worker of a global service with a shared volume is down.

**Effect.** No new writer of that volume starts.

**Cause.** The eviction deletes the global slot, so `HasLeftVolume` takes the lost task for a leaving writer. Release 0.3.0 does not have this bug.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `volumes/down-worker-blocks-shared-volume.sh` in `internal/e2e/knownissues/testdata` to fail.
