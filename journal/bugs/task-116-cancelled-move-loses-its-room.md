# TASK-116: a cancelled move left its replica pending

**Found by** an independent tester of moves (a model), on real processes, before release 0.5.0.

**How it showed.** A replica of another service was pending for the CPU of a moving database. The move stopped the database, and the target then lost power. The other replica had taken the CPU on the source, so the database stayed pending after the cancellation.

**Cause.** The slot of a suspended instance has no worker, so it made no reservation and would have dropped one.

**Fix.** The stop reserves the task's CPU, memory, ports and GPUs on the source, as an exit does for a restart. The commit ends that reservation.

**Cost.** Until its exit is confirmed, the task counts twice on the source, which can delay other placements there.

**Test.** `TestStoppedTaskOfAMoveKeepsItsResourcesOnTheSourceUntilTheCommit`.
