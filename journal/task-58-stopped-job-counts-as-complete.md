# TASK-58: a job that `docker stop` interrupts counts as complete (open)

Found by an independent tester of workers (a model), in 2 of 2 runs.

**Trigger.** `docker stop` ends a job that exits with 0 at SIGTERM.

**Effect.** The job counts as complete.

**Cause.** `observeContainer` records each exit code 0 under a running engine as a completion. The exit watcher of
[TASK-15](task-15-completed-job-reruns.md) now does so while the agent is down too. The engine's `kill` event would distinguish the cases.

**Not fixed.** No fix was attempted.

**Test.** `watcher-completes-stopped-job.sh` is expected to fail.
