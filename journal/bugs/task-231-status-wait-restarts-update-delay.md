# TASK-231: a status wait restarted the whole `--update-delay`

Found by an independent tester of rollouts and outages (a model), as a regression from the [status wait](../status-wait.md).

**How it showed.** With a delay of 30 s that ended during the wait, the next batch followed after 66 s.

**Cause.** A postponed turn reset the time of the last progress, from which the delay and the monitor period are measured too.

**Fix.** It resets that time only while the rollout awaits a ready task, which is when the progress deadline applies.

**Test.** `TestStatusWaitRestartsNoUpdateDelay`.

**Cost.** None. The progress deadline still begins again in full after a wait, so a stalled rollout fails later than it would without the outage.
