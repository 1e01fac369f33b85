# LOSS-41: a rename to an earlier name uses an outdated host path (open)

Found by an independent tester of the volumes (a model), in 2 of 2 runs.

**Trigger.** A service with a bind mount returns to an earlier name, and each name has a volume of its own.

**Effect.** It starts on the worker with the outdated host path.

**Cause,** by reading. A regression from the fixes of [TASK-42](task-42-transfer-rules-block-sharing.md). `hasOwnVolume` prefers the worker of the name's own volume.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `transfers/rename-back-uses-outdated-host-path.sh` in `internal/e2e/knownissues/testdata` to fail.
