# SEC-13: an administrator without event budget cannot approve a removal (open)

Found by a developer (a model), and reproduced by an independent tester (a model).

**Trigger.** An administrator has exhausted its budget of `access` events.

**Effect.** It cannot propose or approve a removal.

**Cause.** Proposals and approvals need budget in the stream `access`, even those of a removal.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `access/removal-needs-access-budget.sh` in `internal/e2e/knownissues/testdata` to fail.
