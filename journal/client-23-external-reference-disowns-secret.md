# CLIENT-23: an external reference takes a secret from its stack (open)

Found by an independent tester of the clients and rollouts (a model).

**Trigger.** One file of a stack declares `external` a secret that another creates, and they are deployed in turn.

**Effect.** The creating file can no longer be deployed.

**Cause.** The plan releases the secret although a kept service of the stack has it from its own file, and later refuses a secret without an owner.
Release 0.3.0 does not have this bug.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `clients/external-reference-disowns-secret.py` in `internal/e2e/knownissues/testdata` to fail.
