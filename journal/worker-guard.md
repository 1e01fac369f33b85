# What a worker checks, and what that costs

## Problem

The worker is where three signatures turn into a process. Its checks must be short enough to review, must add no timer
or fsync to the path from an order to the driver, and must stay cheap when four managers push every order and one floods.

## Decisions

**One pure type, asked before every driver call.** `guard` has no I/O. The first sketch checked the lease once, when an
order arrived. That is wrong whenever a start happens later: after a secret arrives, after the slot's predecessor exits,
or behind a thousand other starts. So `callDriver` asks again each time, and also requires that the assignment is still
the newest.

**Driver calls run on one goroutine that exists only while there is work.** Calling the driver on the receiving goroutine
saves a handoff, but at 1.4 ms a start, 4,096 tasks would block that stream's heartbeat replies for almost a lease. One
goroutine also makes the status contract simple: the change counter advances only between two driver calls.

**Cheap checks first.** A pushed order is dropped unless its change counter is new.

| order of 15 tasks (3 runs) | time |
| --- | --- |
| first copy: decode, Merkle path, three signatures | 128, 136, 143 us |
| later copy: decode and spec tracking only | 6.3, 6.6, 7.2 us |

Four copies cost about 155 us instead of 540. A later copy is still decoded, because a manager sends a spec only once
per stream, and the worker must know which specs that stream's last order referred to.

**An invalid order pauses its stream for a second.** No honest manager sends one. Closing the stream would let the liar
buy a TLS handshake with each forgery, and a token bucket would still read and decode the flood. In the test, 1,000
forged orders cost at most 11 certificate checks in 10 s, and orders from the others take effect meanwhile.

**A claim of a missed push is checked with the claimant only**, at the next heartbeat. An honest claimant has the order,
so asking the other three gains nothing and would let one liar put read load on all of them.

**The first heartbeat on a stream is the read.** The lease and the read then complete in the same round trip. Three
answers count if all were requested within one lease; they need not answer the same heartbeat.

**The mark is written a second later, coalesced.** A restarted agent reads before it acts, so the stored mark matters only
if more than one manager has been rolled back.

2,000 idle agents with 15 tasks each, on stub streams without TLS, took 21 KB of heap, 25 KB of stack and 5 goroutines each.

## Holes in the starting design

The [starting design](starting-design.md) missed the following.

- **Height does not order checkpoints.** A new epoch starts from the handover block, so its heights repeat those of that
  block's committed descendants. A worker that had verified a descendant would refuse the new epoch's first orders. The
  mark is (epoch, height), and is void in a restored cluster.
- **The monotonic clock stops while a machine is suspended**, which would extend a lease without bound. A lease ends when
  either the monotonic or the wall clock says so.
- **A lease proves the epoch, not progress.** If the liar alone completes the certificates that add and then remove a task,
  while two honest managers lack both and keep answering heartbeats, it can deliver the first order more than a lease
  late. The worker cannot see this. A manager now confirms leases only within 2 s of the start of a successful read
  wait, which bounds the delay at one lease plus 2 s. This was found by reading, not by a test.
- **A restored cluster may reuse task IDs** that workers still run. The agent compares service, slot and spec hash too, and
  stops a task that differs.

## Mistakes

- Specs were first held only per stream. A test that passed or failed with the heartbeat jitter showed that an order kept
  for a later lease lost its specs when its stream moved on. The accepted order now keeps them.
- The first test of an epoch-ending checkpoint left three other managers reachable. In 9 of 60 runs they completed the read
  first, legitimately. It now makes that checkpoint the third answer.
- Of 15 mutations of the checks, 3 survived the first test suite: carrying a lease into the next epoch, dating a lease from
  the reply instead of the heartbeat, and dropping the check before each driver call. The read requirement and
  missing specs had masked them. Each now has its own test.
- The secret fetch was overwritten as a whole while another stream read its key without the mutex. The race detector
  found it only after repeated runs on two cores.
