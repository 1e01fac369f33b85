# Small commands beside bulk work, and what a manager's CPU time buys

**Ported to level 5,** with [further changes](bulk-work-at-level-5.md). This entry describes the unreleased commit `caa1d95`, and its figures belong to that
commit. What it calls level 3 is now level 5.

## Problem

Without added delay, the default mix had an effect p99 of 5 to 6 ms. A full fleet with storms of crashes had 19 to 165 ms, large services 229 to 269,
and 16 workers with 2,000 tasks each 77 to 78. The aim is 15 ms for every mix. The full fleet at five times the size had 259 ms, against 150.

Latencies are from a quiet virtual machine with 32 AMD EPYC vCPUs, in single runs of 5 to 11 s on seed 1 unless stated. Runs of one build differ by about
20%. Profiles and benchmarks are from a loaded machine. The final runs are of a later commit.

## What the commands waited for

| mix | task changes in one second | cause |
| --- | ---: | --- |
| large services | 34,000 | Reads took 40% of a manager's CPU time, in cache misses and in a new message for each task. Blocks made up to 1,800 changes. A scale or a drain of a service waited until its rollout had filled a batch. |
| dense workers | 14,000 | Each change encoded 2,000 messages twice, and sorted their spec hashes. One goroutine pushed to all 16 workers. A worker charged each honest delta its expanded 100 KB against 8 MiB/s, so it read 80 a second. |
| full fleet | 3,500 | Each crash frees a worker, and wakes the pending services. Their searches fail, and were charged a fraction of their cost, so blocks grew until the executing thread was saturated. |

The budgets of a block dated from the time of 25 blocks a second. There are now 270 to 420.

## Each change

| change | measured by itself |
| --- | --- |
| A read builds its page in reused memory | A page of 5,000 tasks: 2.4 to 4.3 ms and 160 KB, against 5.7 to 7.8 ms and 1.6 MB |
| It also prefetches 32 tasks at a time | 1.3 to 2.2 ms. Both together: large services 174 ms, against 269 |
| Assignments are encoded without messages, sent specs are merged instead of sorted, and a worker does not charge the expansion of an expected delta | Dense workers 37 ms, against 78. These three were not run apart, and that build also had the flat task lists. A test shows the third one. |
| Smaller budgets (level 3) | The next table |
| Drains and missing replicas precede a rollout's batch (level 3) | Large services: a drain's p50 is 32 to 38 ms, against 71 to 157 |
| Parallel pushes by task count, and a shorter path in the delta | Not measured apart from the budgets. Before them, pushes took 0.65 core with dense workers, of which the delta was 0.18. |
| A worker matches its tasks by lookups, not by binary searches | A pass costs 0.45 of the time that the worker spends receiving, against 1.3. No gain in latency: 28 ms, against 27. |
| A search is charged for its filter of resources (level 3) | Five times the fleet, full, seed 2801: p50 60 and p99 110 ms, against 77 and 167 |

The budgets are in task changes: for the block's commands, for the backlog while commands arrive, and for one turn of the backlog.

| budgets | dense: p99; of scale commands; of the acknowledgment | large: the same | full fleet |
| --- | --- | --- | --- |
| 1,536; 256; 96 (before) | 37; 33; 28 | 174; 169; 117 | 19; 28 on a disturbed host |
| 384; 128; 96 | 39; 23; 15 | 121; 113; 47 | |
| 128; 64; 32 | 78; 22; 12 | 313; 205; 34 | 11 |
| 384; 96; 64, with the new order and parallel pushes | 36; 26; 20 | 172; 163; 83 | |
| **832; 96; 64**, with both | 27; 23; 16 | 130; 109; 83 | 14 |

Smaller budgets always shorten the acknowledgment. But the bulk commands count in the p99 too, and they get slower: a drain of a dense worker is 1% of the
commands, and a deploy of a large service 10%. 832 also keeps a command with 800 changes within its own block. Starting 30,000 tasks took 0.8 s, against 0.9.

My first version of the new order filled slots before every step of a rollout. One of 6,000 random histories with volumes then never settled: the fill cleared
the service's flag `Blocked`, so the rollout repeated a hold that the flag then canceled. Only the direct work of commands now goes first. One of 200,000 further
histories then began moves just before a rollback lowered the disruption budget, so nothing goes first at a rollout's deadline. The figures above are from the first version.

## What remains

- **Large services miss the aim by far,** with 110 to 146 ms in seven runs. Forty deploys a second each replace a first batch of 150 to 1,000 tasks. A manager makes
  40,000 changes a second, and uses 3.3 of its 4 cores. At 60 µs for a push and 7 µs for a change, the largest batch alone needs about 35 ms.
- **Dense workers miss it.** A change still encodes and hashes 100 KB before the vote, and again for the push, and the worker decodes all of it four times.
  Only a commitment to each task, in a tree, would avoid that. It needs a new format of the assignment.

## Tried and dropped

- **3,000 exits a second in reports, not 6,000:** the full fleet had 9 ms, against 11. A storm would take twice as long to repair.
- **Releasing a read's state 2 s after its last page, not 10 s.** Large services take 1 GiB, and I took the pinned states for the cause. In three
  alternated pairs, memory was 979 to 1,022 MiB, against 985 to 1,059, and p99 118 to 127 ms, against 110 to 146.
- **Fewer blocks and reports.** The last entry expected 0.13 core from half the blocks. These are 12 s runs at peak load, on one
  machine with 8 slower cores for everything, and two seeds:

  | blocks in one commit delay; interval of reports | blocks in one second | longer wait for a block | cores of the busiest manager |
  | --- | ---: | ---: | --- |
  | 16; 10 ms (kept) | 237 | | 1.09, 1.01 |
  | 8; 10 ms | 154 | 2.8 ms | 1.00, 0.96 |
  | 8; 30 ms | 147 | 2.8 ms | 0.95, 0.94 |
  | 5; 30 ms | 100 | 6.2 ms | 0.87, 0.92 |

  None reaches 0.8 core, and each adds to every latency. The rest of the profile is flat: socket writes 12%, execution 14%, signatures 9%, and
  snapshots, garbage collection and the Go scheduler 5% each.

## The closed loop

With 64 clients and a slow manager, level 3 had 922, 946 and 969 commands/s, and `4e8f58e` had 964, 992 and 982, alternated. CPU time was not the cause: 1.3
cores against 1.65. The slow manager kept leading for about 2.7, 1.8 and 1.2 s of the 10, with a p50 of 88 ms instead of 73, where `4e8f58e` replaced it
within a second. In the other seconds the p50 was 1 ms higher, because the block interval is 2.8 ms and was 1.9.

## The highest rate

Offered 40,000 commands/s, a manager applied 32,100, and `4e8f58e` 30,400, both at 3.2 cores. At 35,000, over 1% were still refused, at 3.5 cores. So a command costs
100 µs, and 50,000 a second would need 75. In a profile, batched signature checks are 25%, allocation and garbage collection 23%, execution 10% and snapshots 6%.
Merging the terms of one key in a batch of signatures might save 10%, and was not tried.
