# CLIENT-37: only removals and drains warned of tasks on down workers

Found by an independent tester of the clients (a model). Release 0.3.0 has it too.

**How it showed.** With one worker paused, `service scale web=0` printed `0/0 running` and exited with 0 without a warning, while a process still ran.
So did a `secret update` while a task ran with the old value.

**Cause.** `describeProgress` never derived a warning from `ServiceInfo.lost_tasks`. `describeJob` had the same omission.

**Fix.** Both add the warning of `service rm`, which covers deploys, rollbacks, scales, rebalances and jobs.

**Test.** `TestWaitWarnsOfTasksOnDownWorkers`.

**Cost.** The warning also counts the service's tasks that were on down workers before the command.
