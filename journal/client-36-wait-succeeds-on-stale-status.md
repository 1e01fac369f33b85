# CLIENT-36: a wait succeeded on a status from before an outage

Found by an independent tester of the clients (a model). Release 0.3.0 has it too.

**How it showed.** A task always exited with 1 after 0.6 s. Two managers paused for 2 s just after its start, and `service create` exited with 0
during the outage. Without the pause it exited with 6.

**Cause.** `watchQuery` repeats its last result every 100 ms, and the stability period was measured on those repeats. A watch is silent if nothing
changes, but also if nothing commits or the client is disconnected.

**Fix.** `stabilityCheck` reads the managers' reported clocks at the start of the period. The wait succeeds once three managers have committed a
report that is one period later, each by its own clock, and a fresh read of the service then still shows the goal. If that confirmation is over
0.5 s late, the task history is read too, and a task that has ended meanwhile restarts the period.

A fresh read alone was considered, but not built: it can be served during a short commit gap, or after the outage but before the exit commits.
Drains, removals and jobs have no stability period, so a repeated result cannot make them succeed.

**Tests.** `TestWaitFailsIfItsTaskExitsDuringAnOutage` fails without the fix. `TestStabilityPeriodRestartsAfterAnExitThatTheWatchHasMissed` and
`TestWaitSucceedsWhileOneManagerIsDown` cover the history and the quorum.

**Cost.** A wait for tasks with a real command takes at least three more reads per service. It lasts until the managers' next reports, which are
250 ms apart, and the next poll, after at most 100 ms. An outage that makes one of those reads fail ends it with exit code 6, even if the tasks are up.
Feature level 1 has no task history, so an exit and a restart during one disconnection of the client can go unnoticed there.
