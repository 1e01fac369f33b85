# LOSS-119: messages advised only a move without data, although the data was intact

**Found by** independent testers of reports and of volumes (models).

**How it showed.** A pending replica's volume was on a draining or full worker. Its message named only `volume move --without-data`. So did the rejections of a constraint against the data, and of two volumes on different workers.

**Cause.** Those messages were written before moves with data existed.

**Fix.** From feature level 6, each names a remedy that keeps the data first: the move with data, the return of a worker or a store, or leaving the replica where it is. `scheduler/volume_remedies.go` selects it.

**Cost.** Level 5 keeps its texts, because they are part of its results.

**Tests.** `TestPendingReplicaIsAdvisedToKeepItsDataFirst` and `TestRejectionsAdviseAMoveWithData`.
