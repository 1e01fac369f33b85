# TOOL-20: a salvage fails if one survivor runs 0.3.0 (partly fixed)

Found by an independent tester of consensus (a model).

**Trigger.** A salvage while one of two survivors runs 0.3.0.

**Effect.** It fails if the other survivor has voted for an uncommitted block.

**Cause.** The old manager ignores `SalvagedBlocks`, and responds without a digest.

**Fix.** The error advised waiting. It now names the manager to upgrade (`TestSalvageOfAVotedBlockNamesTheManagerToUpgrade`).

**What remains.** The salvage fails until that upgrade. Release 0.3.0 cannot vouch for an uncommitted block, and leaving the block out could lose an
acknowledged command.

**Test.** `TestKnownIssues` expects `operations/salvage-in-mixed-cluster.py` in `internal/e2e/knownissues/testdata` to fail.
