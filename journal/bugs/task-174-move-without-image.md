# TASK-174: a move stopped a replica for an image that its target could not pull

**Found by** an independent tester of volumes (a model), on real processes of release 0.5.0.

**How it showed.** With an unreachable registry, a drain stopped a healthy replica, committed its move and exited with 0. Each start on the target failed. A move during an update whose pull hung gave the target the new revision, with the same result.

**Cause.** Nothing was pulled before the stop. The stop also ended the old task of a slot that had the new revision already. The command waited for the commit, and not for the tasks.

**Fix.** At feature level 6, the tasks stop only when the target has prepared their standby tasks and no rollout is replacing them. A failed preparation cancels the move, and no image changes between the stop and the commit. At every level, the commands wait for the moved replicas. [The design](../move-transaction.md) has the options.

**Cost.** A move waits for an update that has found no room until its progress deadline, or until `service pause`.

**Tests.** `TestMoveStopsNoTaskForAnImageThatItsTargetLacks`, `TestMoveWaitsForAnUpdateAndThenTakesTheRevisionThatRuns`, `TestCancelledMoveRestartsTheRevisionThatRanBesideAnUpdateWithoutRoom`, `TestImageDoesNotChangeWhileAMoveHasStoppedTheTasks` and `TestMoveOfOneOfSeveralInstancesWaitsForItsReplica`.
