# TASK-57: a stopping task blocks other writers after a restart (open)

Found by an independent tester of workers (a model), in 2 of 2 runs.

**Trigger.** An agent restarts during a task's stop grace period, and another service with that task's volume is updated.

**Effect.** Its new task waits for that exit without a message.

**Cause.** The fix of [LOSS-46](loss-46-unassigned-writer.md) treats every adopted task that the assignment omits as unknown to the managers.
That holds only after a restore or a new join.

**Not fixed.** No fix was attempted.

**Test.** `TestTaskThatWasStoppingBeforeARestartDelaysNoOtherWriter` is expected to fail.
