# TASK-181: `orchestration resume` stopped the only live task

Found by an independent tester of orchestration (a model).

**How it showed.** During a pause, one of two replicas exited and a stop-first update was deployed. The resume stopped the other replica.

**Cause.** The block of the resume reconciled the backlog, and the managers reported the status that they had kept only after it. A scale-down, and a command in the first block after an outage, had the same mistake.

**Fix.** From level 6, updates, scale-downs and drains get no turn during the [status wait](../status-wait.md), and a prepared task stops no predecessor.

**Test.** `TestOnlyLiveTaskSurvivesACommandDuringAnInterruption`, `TestPreparedTaskStopsNoPredecessorDuringAStatusWait`, `TestStatusWaitEndsWithThreeLaterReports`, `TestStatusWaitHasADeadlineAndFailsNoRollout` and `TestFaultyManagerBeginsNoStatusWait`.

**Cost.** These resume about 2.5 s later, and at most 20 s. A panic in such a turn now follows the resume instead of failing it, so the administrator has to pause again.
