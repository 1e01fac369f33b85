# SEC-10: a new key reads the events of a removed operator (open)

Found by an independent tester of access control (a model).

**Trigger.** A new key gets the name of a removed operator.

**Effect.** It reads that operator's events.

**Cause.** The filter of events compares operators' names, not their keys.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `access/events-follow-operator-name.sh` in `internal/e2e/knownissues/testdata` to fail.
