# CLIENT-22: `service rm` waits for whichever service has the name (open)

Found by an independent tester of the core (a model).

**Trigger.** A service is created while `service rm` waits for one of the same name.

**Effect.** Exit code 0 while the old task runs, or 6 after it has stopped.

**Cause.** `ObserveRemoval` watches tasks by the service's name, and the query prefers the live service.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `operations/removal-waits-for-new-service.py` in `internal/e2e/knownissues/testdata` to fail.
