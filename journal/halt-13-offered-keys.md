# HALT-13: offered keys that are enrolled as workers block replacements (open)

Found by a developer (a model), and reproduced by an independent tester (a model).

**Trigger.** An administrator, or a manager with a join token, enrols the managers' offered keys as workers.

**Effect.** Replacements fail for good.

**Cause.** A manager offers the same keys for a whole epoch, and the key of a removed worker stays refused.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `access/offered-keys.sh` in `internal/e2e/knownissues/testdata` to fail.
