# TASK-58: an exit with 0 after `docker stop` does not show whether the job has finished (inherent)

Found by an independent tester of workers (a model), in 2 of 2 runs.

**Trigger.** `docker stop` ends a job that exits with 0 at SIGTERM.

**Effect.** The job counts as complete.

**Cause.** `observeContainer` recorded each exit code 0 under a running engine as a completion. The exit watcher of
[TASK-15](task-15-completed-job-reruns.md) did so while the agent was down too.

**Fix.** Exit code 0 is a failure if it follows the engine's `kill` event for the task's stop signal, SIGTERM or SIGINT within the grace period plus 5 s. A marker keeps
that result, because the engine keeps only 256 events. The event alone would repeat a job that has completed: the kernel discards a signal for which PID 1 has no handler,
so a plain shell script runs to its end during `docker stop`. The driver and the watcher therefore read the main process's signal masks, and skip the signals that it ignores.

**Test.** `TestExitCodeZeroAfterAnExternalStopIsNoCompletion` and `TestStoppedAndRemovedContainerHasNotCompleted` failed before the fix.
The tester's script passes. On a real cluster, with the agent up and down, jobs with a handler ran again,
also with `--init`. Those that ignored the stop, or got SIGHUP, completed once.

**Second fix.** An independent tester of the driver (a model) found two errors in the first one.

- A job that ignored the stop ran twice, in 3 of 3 runs, if its entrypoint had a handler before an `exec`, or if it ignored SIGTERM below `--init`. The driver kept every handler
  that it had seen, and read the masks of `docker-init`. It now keeps a handler for one further check, or, after a stop signal, until the exit, and reads the masks of init's child.
  Detecting the `exec` instead would miss `trap - TERM`, and would forget a handler that itself executes the shutdown program.
- An interrupted job still counted as complete, in 2 of 2 runs, if health checks displaced the `kill` event during its shutdown. The driver and the watcher now each
  follow those events, and keep the time of each task's last stop signals.

`TestStopSignalCountsAfterTheEngineHasDroppedItsEvent` fails without the second change.

**Third fix.** An independent tester of exits (a model) found that an interrupted job counted as complete if it exited while an engine with live-restore restarted
(3 of 3 runs), or while containerd was stopped and the agent restarted (2 of 2). The check used the time of the engine's `die` event, which is then missing or late.
It now uses the container's own exit time. `TestExternalStopCountsWithoutAnExitEvent` covers that, and both of the tester's cases pass.
Another tester (a model) found two completed jobs that run again after an outage of containerd. Neither has a test of its own, and no fix was tried.
One ignores `docker stop`, and its agent restarts, which loses `ignoredSignalMask`: before this fix that needed a shorter outage. The other gets `docker stop` after its exit.

**Cost.** One request to the engine each second and at each exit with 0, and a few reads in `/proc` each second for each container.

**Fourth fix.** An interrupted job still counted as complete if it outlasted its grace period, had only just installed its handler, removed it around a restart of the agent, or if the
engine had dropped the event. From feature level 5, the init writes each signal to [the gate's record](../gate-as-init.md), so no event or handler matters. The code and the tests for handlers are gone.
`TestInitForwardsAndRecordsSignals`, `TestRecordOfTheInitDecidesWhateverTheEngineReports` and `TestDockerJobRunsBelowTheGateWithAnySettings` show it. [TEST-40](test-40-dropped-stop-signal.md) is about the tasks without an init.

**Limit.** A job that gets a stop signal and still finishes its work counts as interrupted. Its signals and its wait status equal those of a job that exits with 0 at that signal,
so no observer can tell the two apart.

**Independent check.** A second reader (a model) agrees for a job that handles the signal: only the program knows whether its 0 means "finished" or "stopped cleanly". A job that ignores the signal could
often be told apart by its masks in `/proc`, but these can change between that read and the delivery, and the first three fixes show how such a guess fails in both directions. Not forwarding external signals would be exact,
but would deny every job its clean stop when the engine shuts down. Counting the exit as an interruption never reports unfinished work as complete. [The CLI's page](../../docs/cli.md) states the limit.
