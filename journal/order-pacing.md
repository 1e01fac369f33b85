# Orders on a saturated link

The mechanism is in [docs/internals/workers.md](../docs/internals/workers.md#how-assignment-updates-travel), and the current figures in [docs/internals/machines.md](../docs/internals/machines.md#ten-times-the-fleet).
"Ten times" below is 19,600 workers, 300,000 tasks and 4,000 commands/s on separate machines. Each number is one run unless it says otherwise.
Runs of nearly the same code differed by 30% at p50, so only large or repeated differences mean anything.

## Problem

[A large deploy queued its orders in front of heartbeat replies](separate-machines.md#fault-1-orders-starved-heartbeats-and-healthy-workers-were-evicted).
Leases lapsed, and healthy workers were evicted. A window of unacknowledged streams had reduced that, but thousands of leases still lapsed.

`TestLargeDeployOnSlowLinksLosesNoLeaseAndMovesNoTask` now shows it on one machine. All connections of a manager share one queue of 384 KiB/s, and
96 workers each get a spec of 64 KiB. At `f6b21aa`, with that window, no client completed a read for 60 s, because handshakes timed out in the queue.

Reading the old code with that test at hand showed four holes:

1. **The acknowledgement did not measure the link.** A worker acknowledges to all four managers when it acts on the first copy. A manager's window
   therefore opened while its own copy was still queued.
2. **It counted streams, not bytes**, and not at all below 2,048 workers.
3. **Pacing the pushes created reads, which were not paced.** A reply names the committed change counter, so each worker whose push waited turned its
   next heartbeat into a read of the whole order, with every spec, from all four managers.
4. **That read was also the lease's heartbeat**, so it could not simply be paced too.

## Wrong guess: the link's limit is bytes

I sampled the managers' interfaces before changing anything. During the setup they sent only 22 MB/s of the 42 measured earlier, but the tunnel was at 97% of
its core with 97,000 packets/s in both directions together. Heartbeats alone are 30,000 packets/s: a request, a reply and a TCP acknowledgement for each.
During the run the link was not saturated, and orders added 9 ms to the median. **The latency at ten times the fleet is in the blocks, not in the orders.**

## What was built

| change | what it gains by itself |
| --- | --- |
| Deltas, and specs only for tasks that have not started | 1.9 KB an order falls to 0.83 KB at peak load, and to 1.07 KB at ten times. A manager's whole output there fell from 15.4 to 10.9 MB/s. No packet is saved. |
| No push of an assignment that the worker already runs | It omits 2 to 7% of the pushes at ten times, and under 0.1% at peak load. It is meant for a backlog, which I did not measure without it. |
| A window of bytes, measured by probes, for pushes and reads | The test passes. With managers limited to 80 Mbit/s, the setup of 300,000 tasks took 47 s and lost no lease (all changes, `cc90b47`). At `696ed47` it had lost 71,212 and was not finished after 160 s, when I stopped it. |
| Workers report late replies, and the manager postpones silence | `TestNoWorkerIsCalledSilentWhileRepliesAreLate` fails without it. |

At peak load on one machine, three alternating runs of 10 s gave an effect p99 of 117.5, 118.8 and 117.8 ms before (`6502ddf`), and 117.1, 118.7 and 116.5 after (`511709f`).

**Deltas gain only a factor of two.** Between two orders to one worker, most of the fleet has changed, so nearly every sibling of the Merkle path is new (up to 480 bytes),
and so are five hashes of the checkpoint and the three signatures (about 390). The patch works on bytes, not on decoded tasks, so that the worker need not
reproduce the manager's encoding. It passes once over its base, so it cannot amplify beyond that base, and a rate limit bounds repeated rebuilding.

### The window

| option | verdict |
| --- | --- |
| An acknowledgement for each order | Not built: one more packet for each order, on a link whose limit is packets. A probe for each 1/64 of the window costs a few percent. |
| Cumulative acknowledgement over all streams | Not built: it assumes one queue that drops nothing. |
| The kernel's count of unacknowledged bytes | Not built: a system call for each socket, and only on Linux. |
| Slow start from a small window | Not built: after an idle second, a command that touches 2,000 workers would wait several round trips. The window starts large, and shrinks on evidence. |
| A first window of 4 MiB | A manager's interface dropped up to 23,000 packets in 2 s at the start of the setup. In 1 of 12 such runs, one worker lost its lease then. It is now 2 MiB; I did not isolate the effect. |

Simulated links and the test found four mistakes in my first version:

- **A lost region cut the rate to 27% of the link.** Its unanswered probes filled the window. A late probe that a timely one has overtaken now leaves it.
- **One silent worker shrank the window** when it had the only traffic. A decrease now needs four workers.
- **Parallel senders each overshot by an order**, which with 64 KiB specs is a second of the test's link. A nearly full window now gets one sender.
- **Paced reads defeated the sharing of a backlog.** I first sent the read for a missed order as a second heartbeat. All four managers then answered the same
  workers in the same order, and each sent all 6 MB. Now the worker marks that read as one that a push may answer.

A review found three more. **Renewing the lease without the order removed the bound on a superseded order's age:** a liar could deliver an old order for as long
as the honest ones' pushes waited. The guard now also needs three recent replies that name no newer assignment. That check hid two planted bugs, whose
entry and test were changed to catch them again. Besides, one unanswered probe could fill a small window, and late-reply reports could keep a dead worker up for ever.

The argument for that check: any three replies include one from an honest signer of the successor, and 2 s after its vote that manager either names the
successor or does not answer. Its last usable reply therefore expires after 8 s. `guard_model_test.go` confirms this on the real guard for all 12,246 states of a model
with one successor and ticks of 2 s, and fails without the check. It covers safety only, with no reads, restarts or handovers.

### Silence

Pacing cannot help if something else fills the link. A manager cannot tell a dead worker from one that cannot reconnect, but the workers that are still connected
see the overload first. I use their reports, not the manager's own read wait, because consensus had continued in the runs that evicted workers. The price is
that an eighth of the fleet can delay an eviction by 10 minutes. "Never" was the first version, and let two workers block evictions in a small fleet.

## The next bottleneck: garbage collection, then the block cycle

With no lease lost, effect p99 was still 680 to 790 ms. `GODEBUG=gctrace=1` showed a mark phase of 430 ms every 4.4 s on each manager, and 96% of the mark assists in the decoder
of workers' requests. The runtime makes each goroutine scan at least 64 KiB at its first allocation in a cycle, and 14,000 goroutines wake each second.

| variant, runs of 30 s in turn on the same machines | effect p50 | effect p99 | median `Execute`, by manager |
| --- | --- | --- | --- |
| Transparent huge pages, no limit on decoders | 193, 231 | 514, 571 | 21 to 34 ms |
| Two decoders at a time, no huge pages | 211, 246 | 607, 680 | 25 to 42 ms |
| Both | 191, 203 | 414, 492 | 21 to 30 ms |

Two runs each is fewer than it should be, but the order was the same in both rounds. The limit is now a quarter of the processors, and the deployment guide recommends huge pages.
Without huge pages, in single runs of 40 s: one decoder gave 273 / 974, two gave 214 / 545, and two with `GOGC=300` gave 241 / 670 at 2.9 GiB, so `GOGC` is unchanged.
An allocation-free heartbeat path is not possible on `crypto/tls`, which allocates in every read.

**What remains.** An execution trace shows the event loop running, not waiting, for two thirds of a mark phase. `Execute` is then four to five times slower, and one manager of
the four is marking for a third of the time. Between collections a view takes about 100 ms: two one-way delays, 20 to 30 ms of execution, and about 4 ms before each of
the proposal and the vote leaves. The tunnel adds 7 ms to the managers' median round trip, and 30 ms at p99. The slowest command of a calm second already takes 250 to 330 ms.
On held-out seeds, and with smaller reports, effect p99 ended at 377 to 394 ms. Reaching 250 ms probably needs both a state with fewer pointers and execution off the view's critical path.

The setup takes 22 to 25 s because a block reconciles about 1,200 tasks. It is no longer limited by orders unless the link is slower than about 17 MB/s.

## Found, not fixed

- **A block that takes longer than the view timeout amplifies itself.** On the test's link, one command of 64 KiB made a manager send 2.3 to 2.9 MB to its peers in 4 s,
  since each timeout proposed and relayed it again behind the earlier copies. Leases lapsed. The test commits its spec before it limits the links.
- **The window does not see a slow path to one region**, because timely answers from the others overtake its probes.
