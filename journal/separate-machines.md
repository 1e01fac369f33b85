# Separate machines: what they exposed

The figures of these runs are in [release-0.1.0-figures.md](release-0.1.0-figures.md). Every number here is a single run, on virtual machines whose
speeds vary, so small differences mean nothing.

## At peak load, almost nothing broke

I expected the faults to come from real power losses, one-way partitions and 1,000 machines connecting at once. None produced a
violation. The run on 1,000 machines had a shorter tail than the one on 20 (effect p99 163 ms with a liar, against 160 to 281), and set
up in 4.5 s instead of 7 to 12 s: the hard part of the small runs was 2,500 processes on two cores. Both real faults of scale
needed a link that could be saturated, which loopback never is.

## Fault 1: orders starved heartbeats, and healthy workers were evicted

**How I knew.** With 19,600 workers and only 400 commands/s, the checker reported 644 tasks moved without cause, all in the setup
phase. The workers had logged 56,486 lost leases. The first run at 4,000 commands/s had lost 59,088 and still *passed*, since no task
happened to move. Its only symptom was a setup of 67 s, which I first blamed on the reconciliation budget.

**Cause.** During the setup, a manager sent 38 to 44 MB/s, all that its link carried, and `ss` showed a median round trip of 6.4 s.
Each order is a whole assignment of about 2 KB. The order loop was meant to coalesce changes when it fell behind, but it never fell
behind: 19,600 socket buffers accepted everything, so the queue was in the network, in front of the heartbeat replies. The overload
then sustains itself. A worker without a lease turns each heartbeat into a read, whose answer is another whole order. After 6 s
without a byte it reconnects, which adds a handshake and two orders.

**Options**, each added to the one before, on the same trace (19,600 workers, 300,000 tasks, 4,000 commands/s):

| change | setup | lost leases | tasks moved without cause | refused of 240,000 | effect p50 / p99, ms |
| --- | ---: | ---: | ---: | ---: | --- |
| none (`3146353`) | 67 s | 59,088 | 0 | 40,591 | 1,593 / refused |
| the forwarding delay of fault 2 (`2392c95`) | 66 s | 39,008 | 607 | 7,251 | 583 / refused |
| at most two unacknowledged orders on a stream | 53 s | 69,576 | 0 | 93 | 343 / 1,727 |
| a window of a third of the fleet over all streams | 31 s | 3 | 0 | 2,237 | 461 / 2,585 |
| a floor on the window's rate (`ddf460a`, new machines) | 40 s | 3,023 | 0 | 16,334 | 691 / refused |

Only the third row isolates its change. The others also contain unrelated commits.

**Wrong guess:** that the bound for each stream would suffice. Two orders for each of 19,600 workers are about 80 MB, 2 s of that link.
It cut the failed connection attempts from 56,257 to 22,914, but lost more leases than before. The window over all streams ended the collapse in its one run.

I rejected a fixed rate limit without building it: a rate that suits 42 MB/s would throttle a manager on 10 Gbit/s, while
acknowledgements adapt. The window is a third, so that a lost region, a quarter of the fleet, cannot fill it. A review then found that
workers without a lease could, and added a floor on the rate. With it, two runs lost 3,023 and 19,102 leases, and moved no task.
I did not isolate whether the floor or slower machines caused that, so the fault was reduced, not gone.

That window has since been replaced, and the collapse has a test on one machine: see [order-pacing.md](order-pacing.md).

## Fault 2: a fixed forwarding delay fed on slow blocks

A manager forwarded a session's commands to its peers after 250 ms without progress. At 4,000 commands/s a block took longer than
that, so all four managers forwarded every pending command, again and again: 7.8 MB/s of gossip from each, against 1.7 MB/s of consensus.
That slowed the blocks further, to 1.9 a second. With a delay of four block intervals, gossip fell to 2.1 MB/s and blocks rose to 3.8 a
second. Test: `TestSlowBlocksDoNotCauseForwarding`.

## Fault 3: a clock step stalled a worker for 2 s

When the workers' clocks jumped forward, effect latency reached 1,994 ms. I suspected the test network, but a UDP probe saw no
pause across a step. The worker ages its lease by the larger of the monotonic and the wall clock, on purpose, to notice a suspended
machine. It then held each order until its next heartbeat. Now an order that finds no lease brings the heartbeat forward, and the
maximum is 462 ms. Test: `TestOrderWithoutLeaseAdvancesHeartbeat`.

## Other surprises

- **Honest leaders were suspected under load.** With no liar, a quarter of all views were skipped at 10,000 and at 19,600 workers, and 11%
  under 1% packet loss. Suspecting only a leader whose delays stand out (`cced5f8`) did not change that: 19 to 24% at `ddf460a`. The cause was the
  memory of offenses, and [leader-policy.md](leader-policy.md#offenses-that-later-stalls-offset) has the fix.
- **The handover's commit gap is a matter of CPU.** It was 1.5 to 3.8 s with the whole lab on 8 cores, and at most 313 ms on 20 machines.
  Keeping the workers' old streams until the new epoch was ready did not help on 8 cores (1.7 to 5.4 s, `0f87aba`), and was reverted. On separate machines the effect
  latency still reaches 3.8 s, while every worker makes up to eight handshakes: four to learn the handover, and four with the new keys.
- **A replacement can report an error although it succeeded.** `ReplaceManager` confirms the new epoch with a single read, which timed out in a
  gap of 5.3 s (1 of 14 replacements on 8 cores). The lab also reported a manager that never became ready. From the code, that is the retired one, which
  the lab keeps as a member after an error; the run kept no logs to confirm it. The read is now repeated.
- **A run can pass without its liar.** `manager --fault` has no default victim for `censor`, so that manager exited at once, and the
  checker passed the three others. I noticed its 0 MiB in the report, and ran the case again. The checker did not demand a history
  from each manager. It does now, and `censor` defaults to the busiest operator.
- **A full disk is cheap, but its backoff is not.** The manager was ready 13.5 s after space was freed, 8 s of them in a backoff of 16 s. The backoff now ends at 2 s, and the manager was ready in 3.1 s.
- **The lab assumes Linux's default ephemeral ports.** It draws listen ports from 12000 to 31999, and these machines dial from 16384 to 32767.
  Two replacement cases of the matrix at `ddf460a` failed because a worker's connection had taken the newcomer's port. I ran the whole matrix again
  in a network namespace, which has the default range. A bound socket now [reserves each port](protocol-and-security-review.md#third-review).
- **Ten times the fleet is 19,600 workers here.** The machines refused to raise the limit of 20,000 open files.

## What breaks first at 100,000 workers

This is arithmetic, for 1.5 million tasks and 20,000 commands/s. Peak load causes about 4.3 task changes for each command, so
86,000 a second.

| order | limit | basis | remedy |
| ---: | --- | --- | --- |
| 0 | Quotas | Task IDs hold a 16-bit worker index, so 65,536 workers. Replicas are capped at 1,000,000. | A new format of IDs |
| 1 | Execution is serial | 16.4 s of `Execute` for 199,000 commands is 82 µs each, so one core ends near 12,000 commands/s. Latency degrades well before, since a view waits for it. | Execute services in parallel |
| 2 | Task facts | A report holds 4,096, and a block one report of each manager. At 13 blocks a second that is 53,000, and slower blocks lower it. | Larger reports, or one acknowledgement for a whole assignment |
| 3 | A manager's link | Up to 86,000 orders of 1.1 KB are 95 MB/s, or 0.76 Gbit/s, from each manager. Beyond its link, changes coalesce. | [Pushes from the nearest](order-push.md) |
| 4 | Reconnecting | 1,024 pending handshakes of two 60 ms round trips admit 8,500 a second, so 12 s for the fleet. That exceeds the 10 s after which a worker is silent. A handover needs two such rounds. | Send the handover on the open stream; scale the grace period |
| 5 | Heartbeats | Going from 2,000 to 19,600 workers cost about 0.8 core, so 4.5 cores for 100,000. | More cores |
| 6 | A lost region | 25,000 workers exceed the 16,384 that a report lists, so they go down in two rounds. | None needed |
| 7 | Memory | 1.6 GiB at 19,600 workers gives 8 GiB. | None needed |

With 100,000 workers and few commands, items 1 to 3 vanish, and reconnecting breaks first.
