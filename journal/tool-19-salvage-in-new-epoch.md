# TOOL-19: a salvage fails before a new epoch has a certificate (open)

Found by an independent tester of consensus (a model).

**Trigger.** Two managers are lost between a replacement and the new epoch's first commit.

**Effect.** Every salvage fails.

**Cause.** The proof is verified against the current manager set, but the highest certificate ended the previous epoch. Without votes, the salvage
also names a block of the old epoch, which the new core does not know.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `operations/salvage-after-reconfiguration.py`, `operations/salvage-after-reconfiguration-with-vote.py` in
`internal/e2e/knownissues/testdata` to fail.
