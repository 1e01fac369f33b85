# TASK-172: a cancelled move of a drain left its replica down

**Found by** an independent tester of volumes (a model), on real processes of release 0.5.0.

**How it showed.** `node drain --move-volumes` stopped six services, and two of its moves were then cancelled for lack of room on their target. Both replicas stayed pending, although the draining worker had their data. A lost label on the source had the same effect.

**Cause.** A cancellation relied on the ordinary placement, which refuses a draining worker. The choice of a target also ignored the other moves ([TASK-173](task-173-moves-overcommit-target.md)).

**Fix.** At feature level 6, a cancellation gives each stopped replica a guaranteed reservation on the source, which holds whatever its availability, labels and load. A draining source also restarts a replica that exits during the move. [The design](../move-transaction.md) has the options.

**Cost.** A draining worker can get a task again. The drain's command then exits with 6.

**Tests.** `TestCancelledMoveRestartsItsTasksOnASourceThatTakesNoOthers`, `TestTaskThatCrashesDuringTheMoveOfADrainRestartsOnTheSource`, `TestDrainFillsItsTargetsExactly` and `TestMoveOfLevel5FinishesOrRestartsAfterTheRaise`.
