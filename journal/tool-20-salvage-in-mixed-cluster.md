# TOOL-20: a salvage fails if one survivor runs 0.3.0 (open)

Found by an independent tester of consensus (a model).

**Trigger.** A salvage while one of two survivors runs 0.3.0.

**Effect.** It fails with misleading advice.

**Cause.** The old manager ignores `SalvagedBlocks`, and responds without a digest.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `operations/salvage-in-mixed-cluster.py` in `internal/e2e/knownissues/testdata` to fail.
