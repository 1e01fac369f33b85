# LOSS-42: two writers after a takeover by fewer replicas (open)

Found by an independent tester of the volumes (a model), in 2 of 2 runs.

**Trigger.** A service with 2 replicas is scaled to 0, one with 1 replica takes its volume over, and the first is scaled up.

**Effect.** Both write the volume.

**Cause,** by reading. Slot 2 has no takeover marker and starts. Slot 1 follows through `HasAssignedWriter`.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `transfers/scale-up-after-takeover-by-fewer-replicas.sh` in `internal/e2e/knownissues/testdata` to fail.
