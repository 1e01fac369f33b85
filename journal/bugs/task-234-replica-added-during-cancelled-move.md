# TASK-234: a replica that was added during the stop of a drain's move stayed down after the cancellation

**Found by** an independent tester of volumes and moves (a model), before feature level 6 was released.

**How it showed.** During the stop, a service was scaled to 0 and back, and the move was cancelled. The replica stayed pending on the draining source.

**Cause.** The cancellation guaranteed the source only to slots whose last task had been there. The new slot had never had one.

**Fix.** A cancellation after the stop guarantees the source to every waiting replica of the group whose constraints admit it. Such a replica has no reserved resources, so it still needs room, and no rollout waits for its start. The volume oracle's seed 306304 showed that such a wait never ends.

**Test.** `TestCancelledMoveOfADrainStartsAReplicaThatWasAddedAfterTheStop`.
