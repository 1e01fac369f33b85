# CLIENT-36: a wait succeeded on a status from before an outage

Found by an independent tester of the clients (a model). Release 0.3.0 has it too.

**How it showed.** A task always exited with 1 after 0.6 s. Two managers paused for 2 s just after its start, and `service create` exited with 0
during the outage. Without the pause it exited with 6.

**Cause.** `watchQuery` repeats its last result every 100 ms, and the stability period was measured on those repeats. A watch is silent if nothing
changes, but also if nothing commits or the client is disconnected.

**Fix.** `stabilityCheck` reads the managers' reported clocks at the start of the period. The wait succeeds once three managers have committed a
report that is one period later, each by its own clock, and a fresh read of the service then still shows the goal. The
task history is read too, and a task that has ended meanwhile restarts the period.

A fresh read alone was considered, but not built: it can be served during a short commit gap, or after the outage but before the exit commits.
Drains, removals and jobs have no stability period, so a repeated result cannot make them succeed.

**Tests.** `TestWaitFailsIfItsTaskExitsDuringAnOutage` fails without the fix. `TestStabilityPeriodRestartsAfterAnExitThatTheWatchHasMissed` and
`TestWaitSucceedsWhileOneManagerIsDown` cover the history and the quorum.

**Cost.** A wait for tasks with a real command takes at least two more reads per service, and two of the cluster. It lasts until the managers' next reports, which are
250 ms apart, and the next poll, after at most 100 ms. An outage that outlasts the progress timeout ends it with exit code 6, even if the tasks are up.
Feature level 1 has no task history, so an exit and a restart during one disconnection of the client can go unnoticed there.

## Later finds

An independent tester of waits (a model) found these three.

**A regression, fixed.** A wait for 128 healthy services exited with 6 at 32 kB/s to each manager. Each service read the cluster and its history,
all at once, and one refused read ended the wait. The services now share the cluster reads, at most 16 are confirmed at once, and a refused read is
retried until the progress timeout. `TestWaitForManyServicesBoundsItsConcurrentReads` and `TestWaitRetriesARefusedConfirmationUntilItsTimeout` fail
without that, and `TestGoalsShareAClusterReadThatStartsAfterTheirCalls` covers the sharing. The tester's wait took 5.8 s in one run, against 2.0 s
without any confirmation.

**A fast restart, fixed from level 2.** With `--restart-delay 100ms` and a client that stalled for 0.8 s, the wait exited with 0, because the history
was read only if the confirmation was over 0.5 s late. It is now always read, which costs one read per service. A completion that counts toward the
goal restarts no period. `TestStabilityPeriodRestartsAfterAnImmediateRestart` fails without the fix.

**A disconnected worker, fixed from level 5.** If the managers reported after an outage before the task's worker had reconnected, the exit had not committed, and the
wait exited with 0. That happened in 4 of 43 outages. The managers' clocks prove nothing about a worker. The wait now calls `Client.ConfirmTasks` after the
period: each manager probes the service's workers, and responds once each has echoed and still reports its tasks as running. Two such responses include an
honest one. Waiting for the next heartbeat was the alternative. It needs no probe, but adds up to 2 s to every wait, and a delayed heartbeat proves nothing.
A manager of 0.4.0 ignores the request, so the wait makes it only at level 5. `TestWaitFailsIfItsTaskExitsOnADisconnectedWorker` was an expected failure before the fix.
