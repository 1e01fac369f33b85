# Ten times the fleet: the tail, the setup and the restart

## Problem

At 19,600 workers with a slow manager, effect p99 was 484 to 882 ms (goal 160), the setup of 300,000 tasks took 16.6 to 19.5 s (goal 8), and a restart of
all four managers 9.8 s (goal 3). [execution-at-scale.md](execution-at-scale.md) blamed serial execution for the first two, and had not taken the third apart.
The current figures are in [docs/internals/machines.md](../docs/internals/machines.md#ten-times-the-fleet).

## Method

Profiles add up a whole run, and hide when things happen. A temporary build therefore logged, on each manager, the start and duration of every execution and the time of every
commit, beside the runtime's log of collections. Laid side by side, these show who delayed each block. Everything below came from that, and little from profiles.

Every figure from separate machines here is **a single run** of 25 s on one trace. The letters name four sets of machines, and only runs on one set compare. On set D, the host withheld
up to two of one manager's eight cores, and nearly the build that had 416 to 512 ms on set C had 1,155 ms.

Changes to execution were measured on one machine, by switching them on for every other block of one replay, with the caches evicted between blocks.

## The setup was limited by packet loss

Execution was busy for only half of the setup. The log showed the other half: several times, blocks reached one or two followers 2 to 3 s late, which is TCP's retransmission backoff.
The scheduler spreads tasks evenly, so each block gave one task each to thousands of workers. Every task cost four orders, and a status to all four managers. The
[pacer](order-pacing.md) did not react, because it watches delay, and this network drops packets before it queues many.

| change, each added to the one before | set | setup, s |
| --- | --- | --- |
| none | A | 19.5, 18.0 |
| Three times the backlog budget in blocks without commands | B | 15.9, 18.4, 18.0 |
| Fact deferral, and in the last two runs fingerprints (both below) | C | 15.1, 18.9, 17.3, 18.4, 16.4 |
| The orders of a block that changes 1,500 workers are spread out | C | **10.7** |

**Wrong guess:** that a larger budget alone would make orders coalesce. It gained nothing that these runs can show. I kept it, because the last row makes 30,000 changes a second in about 12 blocks,
which the old budget cannot, but I did not measure that row without it.

A bulk order goes out at one for each worker in 5 s. The managers take the workers in different orders, and skip those that another has served. I had rejected a fixed rate
[before](separate-machines.md#fault-1-orders-starved-heartbeats-and-healthy-workers-were-evicted), because it throttles a fast link. It does: one command that changes all 19,600 workers now needs a calculated 1.3 s on any
network, or 1.7 s with a silent manager, and so does a small command that shares such a block. Fleets below 5,000 workers are exempt. A pacer that reacts to loss would avoid the constant, but would also shrink its window on a
[lossy link](packet-loss.md) that is not congested, so I did not build it.

In the run of 10.7 s, a manager executed for 5.9 s, and the slowest of a quorum for longer. Each fact arrived about three times. The last workers then wait up to 1.3 s for their orders.

## The restart was limited by handshakes

A handshake costs about 0.75 ms of CPU time, so the fleet's cost 15 s, and the first status and order of each worker about 7 s more. They ran 1,024 at a time, which starved the one goroutine that loads the snapshot.
A worker that arrived before the snapshot was loaded was refused, and repeated its handshake. Peers waited behind the workers in the listener's queue: 3.8 s passed from the start of one manager's replay to its first vote.

| design | set | ready, s | all workers connected, s |
| --- | --- | --- | ---: |
| Before | A | 7.9 to 9.8 | 13.0 |
| Workers' handshakes take turns on three processors, outside the admission slots, and their greetings wait for the snapshot | B | 7.7 to 9.2 | 8.3 |
| Workers' handshakes wait until the log is replayed, and the replay skips the signatures of commands (`1d19118`) | C | 5.3 to 5.7 | 15.1 |
| The second row, with the skipped signatures and fingerprints (**kept**) | C | 5.5 to 6.6 | 7.0 |

**Wrong guess:** that readiness should come first. The third row was ready no sooner than the fourth. Its workers timed out while they waited, and then reconnected beside the clients' backlog, which stalled commits for 3.7 s.
It refused 38,832 commands, against 16,003.

Loading a snapshot went from 1.5 to 1.0 s on one machine, mostly because each worker had copied every bitmap that it joined. On the separate machines it takes 1.4 to 2.4 s, and the replay up to 3.5 s more:
a snapshot is due after about 3 s of this load, and takes about as long to write. The halved snapshot rate is therefore a part of the miss. I kept it, because snapshots already take a quarter of a core.

The calculated roofline with all workers connected is about 5 s: 22 s of CPU time for the connections, 4 for the state and 6 for the collector, on 6.5 cores. Session resumption would need ticket keys that
outlive the process, and dropping ML-KEM would save a quarter of a handshake but weaken the transport. I built neither.

## The tail is the mark phase, again

Execution takes 45 to 60% of the event loop's time. During a mark phase, which lasts 350 to 700 ms and comes every 4.3 s, the same work takes 2 to 3 times as long. A runtime trace shows the loop
running, not waiting: assists cost it 7 ms in 1.2 s of marking. Write barriers explain a factor of about 1.75, because every copy of a node shades all its pointers. I attribute the rest to the markers' use of
the caches and of sibling threads. With one manager silent, a collection on **any** of the other three makes blocks queue, so a third of all time is affected.
Marking takes 0.9 s of CPU time before the first task exists, and 1.8 s under load: half of it is the 19,600 connections.

**Facts now wait while blocks queue.** Facts, and the rollout steps that they release, are over half of the execution, and no receipt waits for them. A manager holds them back while its uncommitted blocks took it more than
70 ms to execute. That signal needs no estimate of the network, and never fires in a lightly loaded cluster, however distant its managers are.

| threshold | set | effect p50 / p99, ms | task changes/s |
| --- | --- | --- | ---: |
| off | C | 253 / 924 | 10,967 |
| 70 ms (**kept**) | C | 185 / 536 | 11,757 |
| 35 ms | C | 185 / 629 | 11,230 |

A collection then added about 130 ms to the commit delay instead of 200 to 300. The largest remaining delays followed view changes: an honest leader was deposed during its own mark phase.
[leader-policy.md](leader-policy.md) has the allowance that now covers this. A new leader also proposed 60 tiny blocks to a lagging follower, because the congestion pause began only with the view's first commit. It now counts from the first proposal.
Neither was measured by itself.

| other attempt | gain | kept |
| --- | --- | --- |
| One byte of each task's ID inside its worker, so that a lookup reads one task instead of half of them | 7% of execution, 10% of a read | yes |
| Reused buffers for an order's entries and specs, and for a block's task changes | 4 to 11% of execution's allocated bytes; the orders' part was 8% of all in the profile | yes |
| Loading the workers, tasks, services and slots of 24 facts in stages | 17% of the facts, so 6% of execution | no: it mirrors the layout of five structures |
| `GOMAXPROCS=6` on eight cores | 416 against 512 ms on set C, and 1,155 against 1,089 on set D | no |
| `GOGC=600`, to see the latency without collections | 1,439 against 571 ms on set B, in 4,864 MiB | no |

The last row failed as an experiment. Execution was slow throughout, probably because the first touch of a page is expensive on these machines.

**The final runs gained less than set C promised:** p99 was 464, 632 and 521 ms, against 770, 590 and 578 ms for `741d9ee` on the same machines. The release had 788 to 1,258 ms on the machines of the earlier
figures, so this work may not have moved the tail at all relative to it. The commit before this work was not run on the final machines.

**What remains.** Execution is still flat: no function has more than 6% by itself, and nearly all of it waits for memory. Between collections, p99 is 220 to 280 ms: a block every 50 ms, 20 to 30 ms of execution on the path, and the network's 83 ms
with the queues of its tunnels. Reaching 160 ms needs both of two redesigns: services that execute in parallel, and tasks and connections that the collector need not follow.

## A failed write ended a manager

In one run on set D, a manager briefly reached the limit of 20,000 open files. The write of an event segment failed, and the process exited. A full disk would have done the same. The writer now retries
(`TestWriterRetriesAfterAFailure`). That run is the second figure of set D above, so it had only three managers.

## Other mixes

Profiles at peak load, in single runs of 8 s on a heavily loaded machine:

| mix | finding |
| --- | --- |
| `large-services` | Each of the 100 reads a second lists a service of thousands of tasks, on every manager. Building those pages took 2.3 s of CPU time for each 0.7 s of execution, and half of that was the lookup of tasks, which the fingerprints have since shortened. On separate machines the final build has an effect p99 of 172 ms. |
| `small-services` | 394 to 408 MiB. The largest item is the service records, at 14 MB. The rest of the excess is the collector's headroom of 192 MiB. |
| `large-specs` | 547 to 613 MiB. Each 16 KiB spec is held encoded (47 MB with other encodings) and decoded (29 MB), and the collector's headroom doubles that. |

I changed nothing for the last two.
