# TASK-7: workers that had long returned were evicted after an outage (partly fixed)

Found by an independent tester of known leads (a model). Up to 11 workers that had run again for 20 s were evicted in the first four blocks after an
outage of two managers.

**Cause.** The two remaining managers advanced the clock in small steps, in blocks that committed after the outage. The grace period began only at the
later jump of the clock.

**Fix.** From feature level 4, an eviction is due only once three managers have had a report included after its delay ended. Five seconds without
reports of three managers also begin the grace period.

**Two more causes.** The tester's script still failed, in 6 of 29 outages. A build that logged each block showed why:

- Cluster time is the second-highest clock, so the first report of a restarted manager executed at the time from before the outage. It counted as the
  third report, and 10 workers were evicted 6 ms before the next report made the clock jump. Now a manager whose clock jumps 5 s ahead of cluster time
  does not count for the next 5 s of that time. Ignoring every clock that is ahead would stop evictions while another manager is down.
- One worker was due, and waited for the rate limit, which the clocks of two managers refilled. Now only the reports of three refill it.

**What remains.** In 1 of those 29 outages, two blocks with the reports of all four managers were proposed just before it, and committed after it.
Their workers had been down for the whole delay. No rule of the state machine can prevent that: some block must evict, an outage can begin between its
proposal and its commit, and its result cannot depend on when it commits, because another manager may have committed it already.

**Test.** `internal/state/report_lag_test.go`, `TestTwoManagersAloneAdvanceNoEviction` and `TestTimeWithoutTheReportsOfAQuorumEvictsNoWorker`.

**Cost.** An eviction can come one report interval later.

**Independent check.** A second reader (a model) agrees with the remainder, which is [CLIENT-13](client-13-late-command.md) for an eviction. A further step that confirms the eviction
only moves the case to that step. The worker was down for the whole delay, and its tasks run until their replacements are ready. [Services](../../docs/services.md#drains-and-lost-workers) states the limit.

**With the status wait of level 6.** The [status wait](../status-wait.md) does not remove the remainder. It begins with the jump of cluster time, and the evicting block precedes that jump. A wait
before every eviction, for three reports that are signed after the delay has ended, is the further step above. With the wait in place, the tester's script evicted no worker in 6 outages, which is too few to show a
change at a rate of 1 in 9.

The effect, unlike the event, could be undone: a worker that returns during the wait could get its slots back. That was not built. It needs the wait to postpone the stop of a predecessor whose replacement
is ready, because the replacement starts as soon as the late block commits, and it cannot undo the failure of a job's replica.

**Test of the remainder.** `TestWorkerThatReturnedDuringAnOutageKeepsItsTasks` is expected to fail.

**With timestamps.** The [timestamps](sec-63-expired-key-after-outage.md) that closed SEC-63 do not help either. They prove that a block's content existed before some time, and these reports were true when they were signed.
