# TASK-176: a target whose disk hung kept the tasks of a move stopped

**Found by** an independent tester of volumes (a model), on real processes of release 0.5.0.

**How it showed.** The target's file system was frozen after the stop. The move showed no cause, and the replica stayed stopped for the 150 s of the test.

**Cause.** The source counted only failed connections, and the target's kernel kept answering. The state machine had no deadline.

**Fix.** The source cancels the move if one read or write of its connection blocks for 60 s during the last pass. At feature level 6, both phases after the stop also have a deadline, which covers a source of an earlier release.

**Cost.** A target that needs over 60 s for one sync cannot finish a move.

**Tests.** `TestSourceCancelsAMoveWhoseTargetStallsAfterTheStop` and `TestEachPhaseAfterTheStopHasADeadline`.

**Second fix.** An independent tester (a model) read that a move of level 5 has no start time, so that after the raise its last pass had the cluster's age as its deadline. Its ID now gives that time.
The test is `TestLastPassOfAMoveOfLevel5HasADeadlineAfterTheRaise`.
