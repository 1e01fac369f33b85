# SEC-7: rights outlast a removed key (open)

Found by a developer (a model), and reproduced by an independent tester (a model).

**Trigger.** An operator is removed.

**Effect.** Its join tokens, its log grants (10 minutes) and, for a genesis administrator, its signature in a succession stay valid.

**Cause.** A removal revokes neither tokens nor grants, and a succession accepts the administrators of the genesis.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `access/join-token-outlasts-operator.sh`, `access/log-grant-outlasts-operator.sh`,
`access/removed-administrator-signs-succession.sh` in `internal/e2e/knownissues/testdata` to fail.
