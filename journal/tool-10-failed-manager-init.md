# TOOL-10: a failed `manager init` cannot be repeated (open)

Found by an independent tester of operations (a model).

**Trigger.** `manager init --backup` fails, as on a full disk.

**Effect.** It cannot be repeated, and the restore never completes.

**Cause.** The command saves the trust chain before `manager.Init` has succeeded.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `operations/failed-manager-init-binds-keys.py` in `internal/e2e/knownissues/testdata` to fail.
