# Execution at ten times the fleet

## Problem

At 19,600 workers and 4,000 commands/s, execution is on the path of every view, and a longer view collects more commands. In a run on one
machine with `GOMAXPROCS=8` and no pinning, a view took about 88 ms, of which 33 lay between a proposal's arrival and the vote.

## Method

I recorded every block of such a run (48,000 commands, 422,000 facts and 108,000 task changes in 115 blocks, after the setup), and replayed
them. Every replay checks the state hash, the assignments root and the results root of each block.

Separate processes could not be compared: one build took 2.0 to 2.8 s on the shared machine, and the first parallel version looked 20% slower.
So both versions were linked into one program, which executes each block with both, in alternating order, with the caches evicted in
between. Three such runs agree within 3%.

## Changes

The figure is the median over the blocks of new time divided by old time, in three runs.

| change | ratio | kept |
| --- | --- | --- |
| The assignments tree, the results tree, the results index, the events and the tables' hashing on other processors; an unstable sort of facts; a scan of a worker's tasks instead of a binary search | 0.83, 0.82, 0.83 | yes |
| Task IDs in an array of their own in each worker, instead of that scan | 1.00, 1.01, 1.01 | no |
| Loading the workers, tasks and services of 32 facts in stages, so that their cache misses overlap | 0.95, 0.96, 0.96 | no |
| The same, with facts grouped in a map instead of sorted | 0.94, 0.95, 0.98 | no |

The last three rows are each measured against the first. The parts of the first row were not measured apart with this method. It also took the blocks of
the setup from 4.3 to 4.5 s down to 3.3 to 3.5 s. The staged loads need a function that mirrors the layout of three structures, which 4% does not pay for.

A parallel job is a `sync.OnceFunc` that a new goroutine and the block both call. If no processor is idle, the block runs the job itself.
Small blocks start no goroutine.

What remains is 45 to 58 µs for each command with its 2.2 task changes, and its profile is flat: reconciliation 36%, facts 33%, commands 21%.
The costliest line is 7%. The top lines are first reads of a task, a worker or a service. The machine gives the heap no huge pages, which I
did not try. Executing services in parallel would change the order of task IDs and of the hashed writes, and so needs a feature level.

## The tail is the garbage collector

Slow views came in bursts about 4 s apart, as did collections. With 4 cores, a mark phase took 540 to 780 ms, and leaders timed out during it.
The assists cost more than the collector's own workers (2.0 s against 1.5 s in 12 s), and nearly all were in two small allocations: a closure in
each socket write, and the decoding of a worker's message. The runtime makes a goroutine that assists do at least 64 KiB of marking, however
little it allocates, and a manager has a goroutine for each worker and a new one for each write.

Socket calls now allocate nothing (`TestSocketCallsAllocateNothing`). That removed their half of the assists, but **not the work**: on separate
machines, 96% of the assists then fell on the decoding, and a mark phase still took 430 ms.

The scan for silent workers held the witness's mutex for 20 ms. It now keeps each worker's record by index, and releases the mutex every 256
workers. At five times the fleet its CPU time fell from 0.31 to 0.19 s in 12 s.

## Setup grows with its job

Starting all tasks seemed to grow faster than the fleet: 1 s, 10 s and 30 to 40 s. But the first figure is without network delay. On the
reference network, on one machine:

| tasks | setup, s | tasks a second |
| ---: | --- | ---: |
| 30,000 | 1.8 to 2.7 | about 15,000 |
| 150,000 | 9.3 to 9.6 | 16,000 |
| 300,000 | 18.7 to 21.5 | 15,000 |

The rate is the reconciliation budget times the block rate: the largest setup was 242 blocks of about 1,210 changes. Facts were not the
limit, at 3.7 for each task and about 1,100 in a report. A budget that grows with the fleet needs a feature level, and on separate machines the
network's tunnel is already at 90% of its core during the setup, so I left it. The same budget spreads the removal of a very large service over
several seconds while commands keep arriving.

## With pipelined views

### Problem

The first profiles, on a quiet machine with 4 cores a manager, were single runs:

| load | effect p50 / p99 | cores | where the time went |
| --- | --- | ---: | --- |
| Five times the fleet, 12 s | 78 / 265 ms | 2.9 | System calls 19%, execution 15%, marking 12% (almost half of it assists), snapshots 11% |
| 22,000 commands/s without delay, 6 s | 223 ms / 3.4% refused | 3.4 | Signatures of commands 26% (three quarters of that one at a time), execution 14%, snapshots 12% |

At ten times the fleet on separate machines, pipelining was **twice as slow as the previous release** at p99. I had expected small blocks to shorten the tail.

### Runs at ten times the fleet

Each row is one run of 25 s on seed 600, without a fault. A and B are the two sets of [machines](../docs/internals/machines.md#ten-times-the-fleet), and B was the slower one in every comparison.
The "first build" has huge pages, the coroutines, the client's batching, the snapshot pauses and the smaller allocations. The "second build" adds the
congestion pause, half the snapshot rate and rarer scans.

| build | set | profiled | effect p50 / p99, ms | blocks/s |
| --- | --- | --- | --- | ---: |
| `741d9ee` | B | no | 206 / 549 | 9 |
| First, without huge pages | B | yes | 383 / 1,715 | 62 |
| First | A | yes | 192 / 1,161 | 50 |
| Second, without the congestion pause | A | no | 245 / 768 | 81 |
| Second | A | no | 154 / 281 | 23 |
| Second, without the coroutines | A | yes | 159 / 513 | 28 |
| Second | B | yes | 185 / 561 | 35 |
| Second, with the event loop locked to a thread | B | no | 168 / 520 | 22 |

Only the congestion pause has a comparison in which nothing else differs. The others also change the set or the profiler, so they show a direction at most.

**The congestion pause** took p99 from 768 to 281 ms. A leader paced itself by its own execution time, but the third-fastest manager decides when a block commits, and the managers
differed by a factor of 1.6. The window's backpressure began only at 32 blocks, or half a second. Now the leader pauses for half of the time by which its oldest block is
overdue, at most 30 ms and twice its last execution. A larger block is cheaper for each command, because commands for one service merge, and a fact in two reports is never stored.

The first version failed at 25,000 commands/s: 5% were refused with managers at 1.6 cores. A block holds 256 commands of one signer, so fewer blocks capped the busiest
operator. A saturated block now has no such pause, and the leader's own execution does not count as delay. All 150,000 commands then applied, at 56 / 210 ms and 2.1 cores (6 s, shared machine).

**Huge pages.** The costliest line of the runtime was one load from a span's header, at 5%. The machines have transparent huge pages at `madvise`, and Go never gives that advice.
The manager now grows its heap by 2 GiB of untouched memory, advises it and frees it. Then 94% of its machine's anonymous memory was in huge pages. My first version did that with one allocation.
In one of eight starts the runtime cleared all of it, and the manager reached 2,440 MiB. Chunks of 8 MiB, allocated before the manager runs, bound that.

**Coroutines instead of the decoders' semaphore.** The semaphore still gave a whole processor to assists, and queued every worker's message behind them. Now a stream's goroutine only waits for its socket.
Decryption, decoding and handling run on a pool of `iter.Pull` coroutines, so few goroutines pay the 64 KiB minimum. Moving the decoder alone would not do, because `crypto/tls` allocates in each read.
Assists were 46% of the marking at five times the fleet before, and 3 to 13% at ten times afterwards.

**The client's batching.** With 32 commands in flight, a client collects new ones for a sixteenth of their latency. Under overload, nearly all signature time then went to batches. I rejected
batching across streams in the manager without building it: a stream's goroutine would wait for each batch, which caps a busy client.

**Snapshots and scans.** At ten times the fleet, snapshots took 9.8 s of CPU time in a run, and 6.2 to 8.1 s at half the rate. That doubles the longest replay at a restart, which I did not measure
apart. The scan for unresponsive workers took 3.6 s, and now runs every 0.75 s instead of 0.25 s in such a fleet. Together they may account for the step from 1,161 to 768 ms.

**Not measured by themselves:** the pause of 1 ms after each write of a snapshot; shared rows for the common claims; no path copy when a missing key is deleted; no buffer for a table without writes.

**Locking the event loop to a thread**, for warmer caches, changed nothing beyond the noise, and was dropped.

### Other mixes

Peak load at `388a035`, in single runs of 6 s on the shared machine:

| scenario of `scripts/measure` | effect p50 / p99, ms | cores | MiB |
| --- | --- | ---: | ---: |
| `bursts`, without a fault | 53 / 73 | 0.81 | 341 |
| `small-services` | 50 / 69 | 0.79 | 478 |
| `large-specs` | 52 / 72 | 0.92 | 634 |
| `unequal-regions,other-round-trips` | 41 / 63 | 0.84 | 345 |
| `short-jobs` (`8812015`) | 60 / 78 | 0.95 | 348 |
| `large-services` (`8812015`, under heavy load from other programs) | 232 / 576 | 1.98 | 596 |

[fleet-at-ten-times.md](fleet-at-ten-times.md#other-mixes) has the profiles of `large-services` and of the two large memory figures.

### What remains

Execution is flat: facts 36%, reconciliation 34%, commands 14% and sealing 12%. Each fact arrives in four reports, of which two decide. Delaying two of them under load would save an estimated tenth of the
execution. Reaching 160 ms on such machines needs services to execute in parallel. A larger reconciliation budget would not shorten the setup there, because both execution and the network are near their limits.

[fleet-at-ten-times.md](fleet-at-ten-times.md) continues from here, and corrects the last sentence: the setup was limited by packet loss, not by execution.
