# TASK-45: a service that shares a volume does not return (open)

Found by an independent tester of the volumes (a model), in 2 of 2 runs.

**Trigger.** Of two services that share a volume, one's rename is reverted, or it is removed and deployed again after a job.

**Effect.** It stays pending, unlike in 0.3.0.

**Cause,** by reading. `replacesRemovedService` applies only without a claim of the service's own, and a removed service's claim never gets `TakeoverByJob`.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `transfers/sharing-service-never-returns.sh` in `internal/e2e/knownissues/testdata` to fail.
