# TASK-173: moves overcommitted their target

**Found by** an independent tester of volumes (a model), on real processes of release 0.5.0.

**How it showed.** Of twelve moves to a worker with room for four replicas, all committed if they finished in one block, and eight replicas stayed pending. A group of two replicas with a GPU each moved to a worker with one GPU.

**Cause.** A move reserved nothing, and the tasks of a commit were assigned later in the block. The check of a group added up only CPU and memory.

**Fix.** At feature level 6, the command assigns the target a standby task for each replica, and the commit replaces that at once. The check of a group also adds up GPUs, host ports, replicas, tasks and addresses, for a first placement too. [The design](../move-transaction.md) has the options.

**Cost.** A replica takes its resources on both workers for the whole copy. A move that does not fit beside the others is rejected.

**Tests.** `TestMoveIsRejectedIfItsGroupDoesNotFitBesideTheOtherMoves`, `TestMovesCountTowardTheMaximumReplicasOfTheirTarget` and `TestDrainFillsItsTargetsExactly`.
