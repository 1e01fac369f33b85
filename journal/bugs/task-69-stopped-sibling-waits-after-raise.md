# TASK-69: a stopped service that shared a volume waits after the raise (open below level 5)

**Found by** an independent tester of the volumes (a model), in 2 of 2 runs.

**How it showed.** Two services with one image, command and environment shared a volume on purpose. One had 0 replicas during the raise to level 4, and its
scale-up stayed pending. Neither 0.3.0 nor a new cluster waits.

**Cause.** The fix of [LOSS-55](loss-55-takeover-before-raise.md) takes that state for a takeover.

**Not fixed.** At level 3, a switch from one service to the other leaves the same state. Starting both would then give two writers, so the replica waits and says why.

**Test.** `TestServiceThatSharedAVolumeScalesUpAfterTheRaise` is expected to fail.

**Release 0.5.0.** The plan of a raise names such a service (`TestRaisePlanWarnsOfTasksThatCanWaitForAnOperator`).
