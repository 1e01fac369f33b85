# CLIENT-70: a drain exited with 0 on a worker that was active again

**Found by** an independent tester of the operator's tools (a model), on real processes of release 0.5.0.

**How it showed.** `node activate` during `node drain --move-volumes` did not end the move, which stopped the database seconds later. The drain then printed that no task remained, and exited with 0.

**Cause.** The wait for a drain returned at 0 tasks before it read the availability, and a move did not know of its drain.

**Fix.** The wait checks the availability in every case. At feature level 6, the end of a drain also cancels its moves that have not stopped their tasks.

**Tests.** `TestDrainOfAnEmptyWorkerFailsIfThatIsActiveAgain` and `TestActivationCancelsOnlyTheMovesOfTheDrain`.
