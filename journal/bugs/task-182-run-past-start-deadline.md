# TASK-182: a run started after its start deadline

Found by independent testers of orchestration, of client histories and of the manual (models).

**How it showed.** With a deadline of 10 s, a run started 18 to 35 s late: after the previous run had stopped, after a worker had become available, or after an outage of two managers.

**Cause.** Only the request of a run read the deadline. In the outage, the clocks of the two remaining managers made the instant due in blocks that committed after it.

**Fix.** From level 6 the job record holds the deadline until the run's first task is assigned, and the run fails when it passes. An instant is due only once three managers have reported after it.
A run that fails while it waits passes its wait for the exits on to the next one, or a worker that confirms no exit would fail every run.

**Test.** `TestPendingRunStartsNoTaskAfterItsStartDeadline`, `TestWaitingRunFailsAtItsStartDeadlineAndASilentWorkerBlocksNoRunForever` and `TestTwoManagersAloneStartNoRun`.

**Cost.** A scheduled run starts up to one report interval, 250 ms, later. A run that finds no worker within its deadline, 1 h by default, now fails.

**What remains.** The deadline bounds the assignment of the first task, not its image pull. A block that three managers have made due just before an outage can commit after it, as in [TASK-7](task-7-eviction-after-outage.md).
