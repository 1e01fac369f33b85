# TASK-227: a brief return of the quorum stopped a starting offline restart for the rest of the outage

Found by an independent tester of the agent and the networks (a model).

**Symptom.** A task with a start of 15 s restarted offline, and the quorum returned for 3 s. The service was down for the rest of the outage. During an orchestration pause, the ordinary end of an outage had the same effect.

**Cause.** The fix of TASK-213 stopped an unready run at the first assignment, whether or not the managers could replace it.

**Fix.** The agent stops the run only when three managers have confirmed a heartbeat 10 s into an unbroken lease, and not while two of them report a pause. Until then its heartbeats say that it has an unready run. That prolongs the status wait, so no rollout or scale-down relies on the task.

Waiting for the whole start period would bring TASK-213 back. A status that takes readiness back would not help: the task would leave the certified endpoints, and could not return to them during the next outage.

**Tests.** `TestUnreadyRunOutlastsBriefLeases`, `TestUnreadyRunContinuesWhileTwoManagersReportAPause` and `TestStatusIsIncompleteWhileAWorkerHasAnUnreadyRun`.

**Cost.** Until the second fix of [TASK-213](task-213-offline-restart-counts-as-ready.md), and still below level 6: the managers list such a task as ready for about 10 s longer, and throughout a pause, although the probes keep the traffic of service networks away from it. Rollouts, scale-downs and jobs wait for those 10 s. There is no status wait below level 6, or if only the worker was cut off, so they can then rely on the task for that time. A quorum that lasts longer than 10 s, but ends before the replacement is healthy, still leaves the task down.

Heartbeats gain `has_unready_run`, and their replies `is_orchestration_paused`. Release 0.5.0 ignores both.
