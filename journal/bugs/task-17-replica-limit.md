# TASK-17: a lower maximum of replicas per worker never converged

Found by an independent tester of the orchestrator (a model). With start-first and parallelism 2, one of two tasks moved, which satisfied the spec.
The other slot stayed pending until the update failed.

**Cause.** Both tasks exceeded the limit when the batch took them, and nothing looked at the second again after the first had left.

**Fix.** From feature level 4, each turn of the rollout reinstates the waiting predecessors that comply by now.

**Test.** `TestLowerReplicaLimitMovesOnlyTheTasksAboveIt`.

**Cost.** None.
