# TASK-58: a job that `docker stop` interrupts counts as complete

Found by an independent tester of workers (a model), in 2 of 2 runs.

**Trigger.** `docker stop` ends a job that exits with 0 at SIGTERM.

**Effect.** The job counts as complete.

**Cause.** `observeContainer` recorded each exit code 0 under a running engine as a completion. The exit watcher of
[TASK-15](task-15-completed-job-reruns.md) did so while the agent was down too.

**Fix.** Exit code 0 is a failure if it follows the engine's `kill` event for the task's stop signal, SIGTERM or SIGINT within the grace period plus 5 s. A marker keeps
that result, because the engine keeps only 256 events. The event alone would repeat a job that has completed: the kernel discards a signal for which PID 1 has no handler,
so a plain shell script runs to its end during `docker stop`. The driver and the watcher therefore read the main process's signal masks, and skip the signals that it ignores.

**Test.** `TestExitCodeZeroAfterAnExternalStopIsNoCompletion`, `TestWatcherRecordsAnExternalStop` and `TestStoppedAndRemovedContainerHasNotCompleted` failed before the fix.
`TestJobThatIgnoresAnExternalStopCompletes` checks the other direction. The tester's script passes. On a real cluster, with the agent up and down, jobs with a handler ran again,
also with `--init`. Those that ignored the stop, or got SIGHUP, completed once.

**Cost and limits.** One more request at each exit with 0, and a few reads in `/proc` each second for a container that lacks one of those handlers. A job that catches the signal and
still finishes its work within the grace period runs again, since nothing distinguishes it from an interrupted one. An interrupted job still counts as complete if it exits
later than that, has installed its handler within the last second, or neither agent nor watcher ran until the engine dropped the event.
