# TASK-57: a stopping task blocked other writers after a restart

Found by an independent tester of workers (a model), in 2 of 2 runs.

**Trigger.** An agent restarts during a task's stop grace period, and another service with that task's volume is updated.

**Effect.** Its new task waits for that exit without a message.

**Cause.** The fix of [LOSS-46](loss-46-unassigned-writer.md) treats every adopted task that the assignment omits as unknown to the managers.
That holds only after a restore or a new join.

**Fix.** When a running writer leaves the assignment, the agent stores its identity in `ordered-stops.json`, with the cluster's ID and the worker's key.
After a restart with the same two, the managers know that task, and decide what may overlap with it. The agent logs each remaining wait.

**Cost.** One synced write, off the reconciling goroutine, for each stop of a writer. If the task leaves the assignment while the agent is down, other writers
still wait for its exit, at most for its stop delay and grace period.

**Tests.** `TestTaskThatWasStoppingBeforeARestartDelaysNoOtherWriter` fails without the fix. `TestOrderedStopsOfAnotherClusterOrKeyAreIgnored` keeps LOSS-46 fixed.
