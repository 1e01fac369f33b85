# TASK-225: an update during or right after the stop of a move left the replica down

**Found by** an independent tester of volumes and moves (a model). The unready task after the restart was a known gap of [the move's design](../move-transaction.md).

**How it showed.** Between the stop and the commit, an update raised the CPU reservation above the room of both workers, or `service resume` continued one whose image cannot be pulled. The replica had no process 42 s later.

**Cause.** The move had reserved and pulled the old revision. A rollout either gave the empty slot its new one, or passed over it, completed, and so dropped the old one. Once the slot had a task, the rollout stopped that at once because it was not ready yet.

**Fix.** From feature level 6, a rollout waits at a slot that a move has stopped or has guaranteed a worker, whichever command began the rollout. It treats an unready task that restarts on existing instances like a ready one:
the task stays until its successor has room and its image. That also covers the restart after a reboot.

**Rejected.** Refusing more commands during the stop would have needed a case for each of resume, promotion, rollback and secret rotation, and covered no automatic rollback.

**Cost.** The replica restarts twice. A stop that outlasts the progress deadline pauses the update.

**Tests.** `TestRolloutWaitsForTheRestartOfAReplicaThatAMoveHasStopped` and `TestUpdateRightAfterAMoveKeepsTheUnreadyTaskUntilItsSuccessorCanStart`.
