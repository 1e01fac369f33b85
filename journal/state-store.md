# The state store at ten times the fleet

## Problem

At 19,600 workers, 300,000 tasks and 4,000 commands/s, a command cost 181 µs on the executing thread of a busy machine, and the aim was 25. A
prototype with pointer-free records, written in place, took 18 µs for the common paths. A nearly full fleet with pending services and storms of
crashes was far slower than the default mix.

**The aim of 25 µs is missed.** A command now costs 0.66 to 0.82 of what it did. The store is still copied on write.
[shared-buffers.md](shared-buffers.md) continues from here.

## Method

`quorate-lab execute` turns a generated workload into blocks of 10 ms, and times their second execution. It prints a digest of all hashes. In every
figure below, that digest at level 2 equals the one of `4e8f58e`. The figures are CPU time of the executing thread for one command, with
`GOMAXPROCS=4`, on a 32-core virtual machine that ran nothing else. Its host had other tenants, and one build varied from 52 to 96 µs between
hours. So the builds of one table ran at the same time, and only figures in the same position of their lists can be compared.

The benchmark's heap is already grown and the machine is another, so `4e8f58e` takes 76 to 103 µs here, and not 181.

## Each step

| build | µs, three runs | bytes | objects |
| --- | --- | ---: | ---: |
| `4e8f58e` | 99, 103, 85 | 18,800 | 136 |
| Sealing as jobs, from a log of pointers to immutable records | 101, 97, 78 | 18,600 | 135 |
| The same with the code of feature level 3 | 99, 94, 81 | 18,900 | 136 |
| Small sets as slices, the flat index of loads, and name hints | 83, 71, 73 | 16,100 | 113 |
| Batches that overlap cache misses | 79, 69, 65 | 15,700 | 113 |
| All changes, with the wake list | 81, 68, 69 | 15,800 | 113 |

These eight-way runs left the jobs no idle processor. With four builds at once, sealing as jobs took 66 and 73 µs, against 76 and 79. It costs
2 to 15% more CPU time in all, probably because the other processors read each record from a foreign cache.

The three changes of the fourth row, each on top of the last, in three runs on a heavily loaded machine:

| build | µs | bytes | objects |
| --- | --- | ---: | ---: |
| Before | 94 to 101 | 18,700 | 136 |
| A service's small sets as slices, and its stopped tasks in a shared buffer | 96 to 100 | 17,200 | 117 |
| The flat index of loads, with a level for each 64 workers | 89 to 93 | 16,600 | 115 |
| Hints for names, and no index of task specs | 77 to 89 | 16,200 | 113 |

## What writing in place would gain

Before porting the store to an undo log, I measured its upper bound: the same logic with every copy removed, no undo log, no retained versions
and no readers. To repeat it, make each `Fork` return its receiver unchanged, and keep `Store.owner`.

| build | back to back, µs | paced, µs | paced: delay of a block, p99, ms | live MiB |
| --- | --- | --- | --- | ---: |
| `4e8f58e` | 93, 82, 100 | 110, 89, 108 | 21, 17, 23 | 229 |
| Now | 68, 55, 72 | 93, 70, 83 | 22, 14, 21 | 219 |
| In place, the upper bound | 62, 52, 59 | 80, 66, 77 | 10, 11, 13 | 120 |

In other rounds the bound was 26 to 34% below the current build, at best 40 µs. So even that bound misses the aim. Before-images for two seconds of
reads would give back part of the time and most of the memory, and every reader would need a lock or a replica. I therefore kept immutable versions.
The price is the tail: **collections still delay blocks as much as before**, and writing in place would cut that delay by up to half.

The prototype's 18 µs must come from what the bound lacks: records without pointers, and logic for the common paths only. I did not port those.
In a profile of the current build, reconciliation is 32%, status updates 26%, the thread's share of sealing 23% and commands 13%. No function
has more than 6% by itself. The next steps, with estimates:

- Index only the results that outlive their acknowledgment. The two indexes of results are a sixth of the garbage.
- Split `Service`, whose copy is a seventh of the garbage, and store tasks and steady slots inline without pointers. Then repeat the bound.
- Let consensus take a block's hashes later than its state, so that the next block executes while this one is sealed.

## Bulk work

At five times the fleet, in µs for a command:

| mix | `4e8f58e` | before the wake list | now |
| --- | --- | --- | --- |
| `--fill 105 --crash 10` | 158, 119, 130 | 135, 105, 108 | 110, 84, 88 |
| `--fill 103 --crash 10 --bulk-pending 2000` | 328, 266, 305 | | 96, 95, 86 |
| `--min-replicas 3000 --max-replicas 20000` | 629, 633, 583 | | 602, 548, 563 |

**Pending services.** Each freed worker was compared with every wait group, and no budget counts that. The groups are now narrowed down once for all
freed workers. The same commit compares free resources in bit-sliced form, which is the gain in the first row. My first version kept a flat index of
the groups across blocks, and lost most of its gain to rebuilding that index whenever a group changed.

**Storms of crashes.** The budget of a block bounds the status updates that follow from its starts and stops, but nothing bounded exits. Managers now
report at most 6,000 a second, which needs no feature level. A crash of 7,500 tasks therefore takes over a second to record. These runs have the
scenario `full-fleet` with storms at 2 and 5 s, at peak load and without added delay. They were not alternated:

| build | effect p99, ms | p99 of the seconds with a storm |
| --- | --- | --- |
| `4e8f58e` | 261, 245, 266 | 251 to 312 |
| Without the limit | 114 | 117 |
| With the limit | 32, 30, and 165 while the host withheld the processors | 35 to 39 in the first two |

The aim is 15 ms. At five times the fleet on the reference network, single runs had 585 ms without the limit and 259 ms with it, against an aim of
150. One machine is saturated by that fleet. The first of these runs also failed the lab's check of causes, for a task that stopped on a worker
whose lost lease no fault explained. The second passed.

**Unchanged, and still slow.** Single runs at peak load, without added delay:

- `large-services`: 229 ms. In a profile, listing the services for 100 reads a second takes three times the CPU time of execution. Finding the tasks
  of a page in batches gained 0 to 14%, and was dropped. The pages need an encoding that creates no message for each task.
- `dense-workers`: 77 ms. Each change hashes and sends a whole assignment of 2,000 tasks. Only another commitment, with deltas, would avoid that.

## Memory

With `GOGC=100` a manager at peak load took 261 MiB and 1.27 cores, against 342 MiB and 1.22 with 192 MiB of headroom. Effect p99 was 68 and 67 ms.
These are single runs. The headroom is now 112 MiB, which I did not measure by itself. The full fleet still took 365 to 401 MiB with it.

## Tried and dropped

| change | µs before | µs after |
| --- | --- | --- |
| Overlapping the cache misses of the assignments tree | 51 | 52 |
| Hashing the writes of status updates and commands during the reconciliation | 97, 75, 67 | 96, 76, 64 |
| Counting a worker's held tasks, to skip two scans in each write of a container | 61 to 68 | 48 to 64, with the same median |
