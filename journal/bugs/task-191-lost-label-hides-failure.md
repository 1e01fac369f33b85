# TASK-191: a global job succeeded although its task had failed on a worker that lost a label

Found by an independent tester of recorded histories (a model).

**How it showed.** The task was allowed to finish there, and exited with 1. Its slot disappeared, and both the run and the deploy succeeded.

**Cause.** The removal of a slot counted as an interruption only in the reconciliation that followed the change of the label.

**Fix.** From level 6 it also counts if the slot's task has failed, and always during a run.

**Test.** `TestFailureOnAWorkerThatHasLostALabelFailsAGlobalJob` and `TestUpdateThatExcludesTheWorkerOfAFailedReplicaInterruptsNothing`.

**Cost.** None.
