# Outdated reports of a missing lease

**In the product from level 4** (`Store.IsBypassed`). This entry describes the unreleased commit `caa1d95`, which had the fix at level 3. Its tests and figures
belong to that commit.

## Problem

The setup at ten times the fleet moved 2 to 28 healthy tasks in 6 of 27 runs.

While thousands of workers connect, some reach only two managers for over 3 s, and say so in their heartbeats. The condition then passes through a scan
(every 0.7 s at that size), a queue of 16 conditions for each report, and a commit. Meanwhile the worker gets its lease, and then tasks. At the commit,
the orchestrator stopped every task whose start was not yet *confirmed*, which in a setup includes tasks that run. The same condition also ended
the wait of a stop-first update for the old task's exit.

| Reproduction, before the fix | Result |
| --- | --- |
| Virtual time: 32 workers miss two managers for 0 to 8 s, and a deploy follows their leases | 2 tasks stopped in 4 of 10 runs |
| 16 workers, with each condition 1 s late (`TestLeaseThatWasMissingBeforeADeployMovesNoTask`) | 4 to 6 tasks in 10 of 10 runs; none in 10 after the fix |
| The lab on one VM of 8 cores, 2,000 to 4,000 workers | 12 tasks in 1 of 38 runs; none in 36 after the fix |

In that run of the lab, the connections took 4.8 s, and no agent logged the loss of a lease. So the condition came from before the first lease, and
the second guess, that a manager took its own lag for a worker's silence, was not needed. The lab's rate is too low to show the fix.

**What did not reproduce it:** the lab on 6 or 3 cores, busy loops during the start, and dropping half of all SYN packets. A long delay commits the
condition well before the deploy, and a short one raises none.

## Options

| Option | Verdict |
| --- | --- |
| A heartbeat as soon as the lease arrives | It shortens the window, but the scan, the queue and the commit remain. |
| Renew the reports, as for a down worker | A lagging manager renews from old heartbeats, and the exclusion from placement should be fast. |
| Stop tasks only when the condition has lasted some seconds | Its withdrawal waits in the same queue of 16. |
| **The condition only excludes the worker from placement** | Chosen, from feature level 3. |

An irreversible step had rested on two unrenewed reports after 3 s, where a dead worker needs three renewed ones after 10 s, and 3 s more. A worker
whose lease stays missing already gets that treatment. The price is that its unstarted tasks move after about 13 s instead of 4, as a dead worker's do.

A missing engine still moves unstarted tasks at once. No eviction follows it, and the worker reports it only after 10 s of real failure.
Level 2 keeps the fault, because its replay must not change.
