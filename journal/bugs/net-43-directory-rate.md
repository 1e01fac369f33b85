# NET-43: the rate of directory updates starved the endpoints of a large fleet (partly fixed)

Found by calculation in a design review of large fleets, and in the lab (models).

**Symptom.** Workers learned of changed endpoints later than the stop delay allows, so they could send connections to tasks that had stopped.

**Cause.** A manager sent at most 16 MiB/s of directory updates, and at most five of the pacer's windows a second. That window starts at 2 MiB at most, and grows only with
assignment updates, which are a quarter of the directory's bytes. The limit was thus 10 MiB/s, the need of about 3,700 workers at the peak workload. After one pause had halved the
window, it did not return to its size, and 1,000 workers exceeded the limit.

**First fix.** The limit is at least an allowance of 10 KiB/s for each worker. It is withdrawn when the pacer's probes are late, and returns within 4 s while they are timely.
If they are late again before it has returned, that takes 32 s, and then 256 s.
`quorate_manager_queued_directory_requests_total` counts the requests that wait.

Its tests are `TestDirectoryUpdatesOfALargeFleetAreNotDelayed` and `TestDirectoryRateYieldsToCongestionAndRecovers`.

**What failed.** The first fix halved the allowance, and restored it at a fixed pace of 3 s. With 600 workers on managers' links of 15 Mbit/s, which cannot carry the directory,
the effect p99 was 4.8 and 9.1 s. It is 0.42 s without an allowance, and 0.44 s with the backoff (one run each).

On 20 machines at ten times the fleet, that first fix gave an effect p99 of 36 s: most probes were late, and a few timely ones kept the allowance. It is therefore also withdrawn
while more than half of the recent probes are late (`TestMostlyLateProbesShowCongestionDespiteTimelyOnes`). With that rule the p99 was 1.0 s, but [most requests still waited](../ten-times-at-level-5.md).

**Second fix.** Each concentrator responds to polls from [a replica of the directory](../directory-replica.md), so they wait for no rate, processor or trunk of the manager. A manager without concentrators
also sends beyond its allowance while its link's queue is empty, so it recovers from a congestion within about a second instead of up to 80 s. The lab now times every removal, and counts a delay beyond the stop delay as a violation.

**Tests.** `TestConcentratorsDeliverEndpointsInTimeBesideAFaultyManager`, `TestDirectoryUpdatesResumeWithinTheStopDelayAfterACongestion` and `TestEndpointsAreTimedFromTheirRemoval`.

**Third fix.** The stop delay was a fixed timer of 2 s, although a worker keeps its lease with replies that take 3 s. An independent tester of large fleets (a model) showed that such a worker failed requests in
every update and drain. From level 6, the task's worker [holds the stop signal](../stop-holds.md) for up to 10 s, until every possible sender has confirmed the removal. That tester's script now exits with 0 with both layouts of routes.
With routes on demand or above 65 container workers, each stop of a listening task takes 10 s instead of 2 s.

Its tests are `TestStopIsHeldUntilAnIdleSenderHasLearnedOfIt`, `TestStopHoldNeedsTheConfirmationOfEverySender`, `TestStopSignalAwaitsTheSendersForABoundedTime` and `TestProgressDeadlineAllowsForAnExtendedStopDelay`.

**Fourth fix.** [The directory's cost](../directory-cost.md) now follows the changes on a manager, and polls travel with heartbeats. With that, 3.7% of the endpoints were late in one run with 100,000 workers.

**What remains.** A link that cannot carry the directory, about 3 KB/s for each worker at the peak workload, still delivers endpoints late. Giving it priority over commands there paused commits, and did not meet the stop delay either.
[Agents that lack CPU time](../overloaded-agents.md) also get them late. Four times the fleet has no violation, but [both runs at ten times](../ten-times-with-the-directory-replica.md) had some, and in one not only on the starved machine.
[Three later runs](../where-the-time-goes.md) at 20,000 workers had 0.4 to 4% late endpoints. In the best, nearly all were late while the concentrators' machines were 10% idle, and no machine of agents stood out. At 100,000 workers, 40% were late.
[After the fourth fix](../slow-machines.md), up to 0.07% were late at 20,000 workers. At 100,000, [0.8% were late](../overloaded-concentrators.md) with 16 cores of concentrators for each manager, and 14 to 16% with 12, where endpoints now give way to leases.

Those figures count delays above 2 s, which remains the lab's limit. A request fails only beyond 10 s, or beyond an explicit stop delay.
