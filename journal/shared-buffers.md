# Tasks and slots in shared buffers

The figures of this entry belong to the unreleased commit `caa1d95`. Its changes have been ported, apart from hashing the write log during the block. Steady slots are kept without
pointers instead of in buffers. [manager-heap](manager-heap.md) has today's figures.

## Problem

At ten times the fleet, a command took two to three times the aim of 25 µs on the executing thread (T21), and collections made blocks queue (T9).
The heap of the benchmark had 2.1 million objects, a third of them tasks and slots. state-store.md had left open whether records
without pointers, written in place, would close that gap.

**The aim is still missed.** A command costs 0.46 to 0.56 of what it does in `4e8f58e`, and 0.66 to 0.85 of what it did before this work. Versions are
still immutable, nothing has an undo log, and a task still has two pointers.

## Method

`quorate-lab execute --seed 711 --workers 19600 --tasks 300000 --rate 4000 --duration 10s --feature-level 2`, on a virtual machine with 6 AMD EPYC vCPUs.
All builds printed the same digest. `4e8f58e` got a copy of the benchmark. Times are CPU time of the executing thread for one command.

The host's other tenants changed one build's time by a factor of two within minutes. So a temporary hook made the builds **take turns**: each executes ten
blocks, while `SIGSTOP` holds the others and their collectors. Only figures in the same position of their lists compare. My first version did not stop the others,
and their collections made every improvement look like a loss.

| build | µs, first set | µs, second set | bytes | objects | live MiB | one collection, ms of CPU, first set |
| --- | --- | --- | ---: | ---: | ---: | --- |
| `4e8f58e` | 90, 79, 96 | 144, 105, 77 | 18,800 | 136 | 229 | 404, 475, 577 |
| Before (`5f91c20`) | 61, 52, 60 | 94, 77, 52 | 15,600 | 112 | 220 | 443, 465, 526 |
| Now (`a6d906e`, then `4e3c7ba`) | 45, 36, 52 | 72, 50, 43 | 14,300 | 81 | 250 | 357, 360, 481 |
| Bound: no pointers in tasks and slots | 45, 41, 51 | | 14,200 | 80 | 264 | 277, 303, 358 |
| Bound: in place | 40, 34, 40 | | 8,100 | 56 | 200 | 204, 210, 266 |

Run alone, one after another, `4e8f58e` took 139, 117 and 165 µs, the earlier build 74, 84 and 102, and the new one 68, 44 and 80. The p99 delay of a block
was 16 to 19 ms, 12 to 16 and 8 to 15, and 6 to 8 ms for the bound in place. The live heap **grew by 30 MiB**, for the spare room in the buffers.

## The layout

Each worker's tasks, and each 32 slots of a service, are in one append-only buffer that all versions share. A write appends the new record, and copies only a small
header with the positions of the current ones. An earlier version keeps reading its own positions, so the replaced record is its before-image, and needs no lock
and no expiry. A discarded branch needs no rollback: an atomic flag gives each cell to the first version that appends, and any other one moves its live records to a new buffer.

A buffer keeps the specs of exited tasks alive, which no quota counts. It is therefore compacted once those exceed 1 KiB for each remaining task.

A worker's status is now shared between its versions too. The eviction wrote it directly, which changed the parent's state. The fuzz test of discarded branches
found that at once, and it is now a planted bug.

## Each step

Three runs of all these builds taking turns, at a time when the host was slow. One run varies by about 8%, so the smaller steps have a second measurement.

| change | µs | bytes | objects | second measurement |
| --- | --- | ---: | ---: | --- |
| Before | 107, 96, 112 | 15,700 | 113 | |
| Shared buffers, radix nodes of 80 instead of 144 bytes, and a prefetch instruction | 102, 94, 105 | 15,600 | 95 | A collection takes 14 to 22% less |
| The direct encoder of bulk-work.md, and other work of that hour | 99, 98, 108 | 15,700 | 95 | |
| A service's tiny sets and template counts in its record | 100, 86, 110 | 15,400 | 89 | 79 to 77 and 66.3 to 65.7 µs† |
| Claims as flags | 88, 90, 88 | 15,400 | 89 | With the next row, 77 to 74 and 66 to 62 µs† |
| A block's searches share their sets of workers | 88, 87, 97 | 15,400 | 89 | `BenchmarkSelectWorker` at 20,000 workers: 18 to 50% less in five pairs, 11% more in one |
| Prefetching for the services' turns | 87, 77, 101 | 15,600 | 90 | 74 to 71 and 62 to 57 µs† |
| The write log is hashed in chunks during the block, and the tree's jobs prefetch | 87, 72, 97 | 15,700 | 90 | 70 to 68 and 57 to 55 µs† |
| Only results that outlive 2,048 newer ones are indexed | 87, 79, 91 | 14,500 | 83 | |
| A radix sort of status updates, and more spare room in buffers | 84, 67, 97 | 14,400 | 81 | With the previous row, 65 to 56 and 53 to 52 µs† |

† Two runs of builds that took turns, with the collections outside the timed blocks.

- **Snapshots.** Loading prefetches the services and slots of a worker's tasks. The thread's CPU time fell from 1.83, 1.15 and 1.05 s to 1.53, 0.62 and 0.55, in simultaneous pairs.
- **Dense workers.** A count of held tasks spares four scans. Writing one of a worker's 250 containers fell from 0.97 to 1.09 µs to 0.35 to 0.38.
- **A leak.** A result held a slice of its command's ID, and so kept the whole command alive until it was acknowledged. It now has a copy.
- **Other mixes**, one run each on a loaded machine, as a share of the earlier time: a full fleet with crashes 0.79, pending services 0.77, large services 0.67, small services 0.81,
  dense workers 0.71, networks 0.80, large specs 0.87, and peak load in blocks of 5 ms 0.87. Large specs allocate 10 to 13% more, for the compactions.
- **65,000 workers and 950,000 tasks** took 64 µs in one profiled run, of which the scheduler's scan was 1.5. So I built no further index of loads.

## Tried and dropped

Two runs each, with the collections outside the timed blocks.

| change | µs before | µs after | |
| --- | --- | --- | --- |
| Prefetching the memory that the allocator returns next | 70.6, 56.7 | 70.1, 57.2 | |
| Hashing the foreground's assignments during the backlog's turns | 47.0, 51.5 | 48.5, 52.6 | |
| Helpers that poll for 300 µs instead of exiting | 48.5, 52.6 | 47.1, 50.5 | 7 to 8 µs more on other threads |

## Why not in place, and what remains

Neither bound is a working store, so neither is committed. For the first, the buffers are allocated as bytes, and a map keeps their pointers' targets alive. It has none of the lookups and
reference counts that handles would need. For the second, `Store.Fork` copies only the struct, and the replay gets a setup of its own. It has no undo log and no readers, and still appends its records.

Writing in place would save 6 to 22% of the time, and **about half of the garbage, of the marking and of a block's p99 delay**. Before-images for two seconds of reads would give back
part of that, every reader would need a lock, and a snapshot that takes seconds would need a replica. It remains the largest step for the tail, but it would not reach 25 µs either.

The roofline of 8 µs counts only hashes and cache lines. The time is now mostly instructions: a command causes four task changes, eight writes of tasks and sixteen status updates. Before this work, a fleet of
200 workers took 34 µs for 2.4 changes. In a profile, reconciliation is 33%, status updates 26%, sealing 22% and commands 17%, and no function has more than 3% by itself.

The executing thread still waits for the seal, because consensus takes a block's hashes together with its state. Separating them would remove at most that 22%, and only while blocks queue.

## Checks

Levels 1 and 2 equal their releases on 120 generated histories each. `FuzzDiscardedBranchesChangeNoVersion` passed on 500 seeds. Under `go test -fuzz`, one worker exited without a message on seed 119.
That seed takes 5 s without instrumentation, as it did before this work, and the fuzzer ends a worker after 10 s. It passed 27 repetitions and the race detector.
