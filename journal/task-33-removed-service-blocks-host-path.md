# TASK-33: a removed service's host path blocks unrelated services (open)

Found by an independent tester of the volumes (a model).

**Trigger.** A new service binds a host path that a removed service wrote on several workers.

**Effect.** It stays pending.

**Cause.** `locateVolumes` returns an optional affinity even if it is ambiguous. Release 0.3.0 does not have this bug.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `volumes/removed-service-blocks-host-path.sh` in `internal/e2e/knownissues/testdata` to fail.
