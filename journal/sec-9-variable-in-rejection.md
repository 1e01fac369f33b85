# SEC-9: a rejection event holds an environment variable's value (open)

Found by an independent tester of access control (a model).

**Trigger.** A deploy is rejected for an invalid environment variable.

**Effect.** The event holds the value.

**Cause.** The validation's error quotes the value, and the event stores the error's message.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `access/rejection-event-holds-variable.sh` in `internal/e2e/knownissues/testdata` to fail.
