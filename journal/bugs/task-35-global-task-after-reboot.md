# TASK-35: a global task without restarts stays down after a long reboot

Found by an independent tester of the clients and rollouts (a model).

**Trigger.** A worker reboots for longer than the eviction delay, with a global service whose restart condition is `none`.

**Effect.** Its task is not replaced, unlike in 0.3.0.

**Cause.** Since [TASK-14](task-14-global-job-runs-again.md), such a task stays assigned through an eviction.

**Fix.** A failure that is confirmed during the eviction, or within 30 s of the worker's return, starts a new task whatever the restart policy. A
completed task and the task of a job do not run again.

**Cost.** A task that fails by itself in those 30 s is replaced once, as 0.3.0 replaced every such task.

**Test.** `TestGlobalTaskThatFailsDuringAnEvictionIsReplaced`.
