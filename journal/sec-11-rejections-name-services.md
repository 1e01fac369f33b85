# SEC-11: rejections name other teams' services (open)

Found by an independent tester of access control (a model).

**Trigger.** A command conflicts with another team's service.

**Effect.** The rejection names that service.

**Cause.** The error for a conflict names the owner, whatever the signer's prefix is.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `access/rejections-name-foreign-objects.sh` in `internal/e2e/knownissues/testdata` to fail.
