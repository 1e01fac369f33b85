# LOSS-29: an override file does not replace an included volume (open)

Found by an independent tester of the clients and rollouts (a model).

**Trigger.** A later `-c` file replaces a volume or network of an included file.

**Effect.** The included declaration stays, so a service mounts the wrong volume.

**Cause.** `compose/include.go` treats every later top-level file as the one that has the `include`. Release 0.3.0 does not have this bug.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `volumes/override-file-keeps-included-volume.sh` in `internal/e2e/knownissues/testdata` to fail.
