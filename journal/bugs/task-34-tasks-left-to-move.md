# TASK-34: an evicted worker shows tasks left to move for ever

Found by an independent tester of the clients and rollouts (a model).

**Trigger.** A worker with a global job, or a global `on-failure` task, is evicted.

**Effect.** `node ls` shows tasks left to move for ever.

**Cause.** The description counts the tasks that `keepsEvictedSlot` leaves assigned. Release 0.3.0 does not have this bug.

**Fix.** A worker with only such tasks has no such message.

**Test.** `TestGlobalTaskOfAnEvictedWorkerIsNotLeftToMove`.
