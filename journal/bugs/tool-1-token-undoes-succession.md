# TOOL-1: a used token moved a worker back to its old cluster

**Found by:** an independent tester of the operator's tools (a model).

**How it showed:** After a succession, the old managers ran again. A restarted worker with its first token returned to them, and started a removed
service.

**Cause:** The token's trust chain won whenever its cluster differed from the worker's, before the check for a used token. `--trust` had the same
rule.

**Fix:** A used token moves no worker. A succession leaves a file for the old cluster, whose unused tokens and trust files are then ignored with a
warning. A reviewer (a model) found that a move to a restored cluster with `--trust` or a new token left no such file, and it now does,
also for a join with a new key, which an independent tester (a model) found missing.

**Test:** `TestUsedTokenDoesNotMoveAWorkerBack`, `TestSuccessionIsFinal` and `TestManualMoveIsFinalOnlyToARestoredCluster`.

**Cost and limits:** To return to a succeeded cluster, as after a rehearsal, delete the file that the warning names.
