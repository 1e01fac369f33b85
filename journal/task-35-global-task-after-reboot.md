# TASK-35: a global task without restarts stays down after a long reboot (open)

Found by an independent tester of the clients and rollouts (a model).

**Trigger.** A worker reboots for longer than the eviction delay, with a global service whose restart condition is `none`.

**Effect.** Its task is not replaced, unlike in 0.3.0.

**Cause.** Since [TASK-14](task-14-global-job-runs-again.md), such a task stays assigned through an eviction.

**Not fixed yet.** No fix was attempted.

**Test.** No script shows it: seen on real processes, and no script was kept.
