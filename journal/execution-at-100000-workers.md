# Execution at 100,000 workers

## Problem

At 100,000 workers, 1,000,000 tasks and 4,000 commands/s, the executing thread was 40% busy, which is 100 µs for a command against an aim of 25
([where-the-time-goes.md](where-the-time-goes.md)). A manager with half of its CPU time falls behind. It has no idle processor, so that thread also runs the
sealing jobs, and the sum of all work counts.

**The aim is missed.** The changes here remove about an eighth of that work and a tenth of its garbage. They change no hash at any level. After the first three commits,
a run on separate machines still had 100 µs for a command, with the thread 41% busy.

## Method

`quorate-lab execute`, on a 32-vCPU AMD EPYC whose load average was between 50 and 200. Runs of one build differed by a factor of two, and simultaneous runs differed in how many
jobs other threads took. So a temporary hook made the builds take turns of ten blocks, with `GOMAXPROCS=1` and with the collections outside the timed blocks. The figures
are the CPU time of all work for one command, without marking and write barriers. Only figures in the same position of their lists compare.

"First" is 44dd5ebb, 76e3c238 and aa2f9c0e, and "before" is their base. "All" is b788b3d1, which also has that hour's changes to the rules of level 6. Those change the digest of some
runs, so the rows marked † ran at level 5. There, all builds had the same digest.

| mix | before, µs | first | all | bytes before; after |
| --- | --- | --- | --- | --- |
| 100,000 workers, 4,000/s | 95, 106, 96 | 81 | 83, 93, 83 | 23,200; 20,800 |
| The same at 13,000/s | 59 | | 52 | 17,500; 16,400 |
| 30,000 workers, `--services-per-network 5` † | 141, 136, 150 | 125, 117, 128 | 122, 118, 129 | 33,000; 30,800 |
| 19,600 workers, services of 3,000 to 20,000 replicas | 377, 432, 473 | | 321, 384, 410 | 84,700; 82,000 |
| `--multiple 5 --fill 103 --crash 10` † | 117, 99, 129 | | 112, 90, 126 | 24,600; 22,700 |
| The default size | 146, 104, 126 | | 139, 100, 123 | 26,400; 25,300 |

One shorter run at the default size had 73 µs before and 83 after, and two longer ones of the same builds had 127 and 145 against 123 and 138.
The setup's time is elapsed time, and showed no change beyond the noise.

## Changes

Single changes are below the resolution of that method. The figures here are what the replaced code cost in a profile of the executing thread at 5 kHz, in which a command
took 78 µs, or 250 with networks and 434 with large services. They bound each gain from above.

| change | cost before, µs |
| --- | ---: |
| Workers and services are in a `table.DenseArray` with three levels, instead of a radix tree with six | 7 |
| A count of jobs spares the check for overdue tasks, and each exit, a read of the task's service | 2.7 |
| A service's config holds its deployer and, for level 6, its longest stop | 0.8; 1.5 |
| A search skips 16 words of workers at once by their lowest load. Dense sets are combined without a search | 1.9; 1.6 |
| Workers with stopping tasks are a mask beside the loads, instead of counters of their own | 0.7 |
| A template has the name and the hash for an assignment in one cache line | 2 |
| A table hashes its rows from a list of writes, deletes a known key with one search, and leaves an unchanged usage alone | about 3 |
| With large services: a `table.Set` is a list of sorted chunks instead of a B-tree, and rollouts and task events prefetch | about 50; 35 |
| With networks: the paths of 32 keys are prefetched together, and a network's names are written in one batch | 37 |

- **Loads in rows.** Each block copied all loads, 87 KB. It now copies the rows that it writes. That saved 1,800 bytes for a command and no time (83.6 against 84.6 µs, one run), because the
  flat copy had also loaded the rows into the cache.
- **The directory in subtrees.** A network that all services share was one job, and the root of the directory another. Each job now copies and hashes one subtree. That saves no work, as the table
  shows. It should shorten the wait where processors are idle, which I could not measure.
- **Smaller records.** A worker's copy fell from 384 to 288 bytes, and a service's from 1,152 to 1,024.

The commits after the first three showed no further gain in time, although the profiles had attributed about 4 µs to their targets.

## What failed

- **Prefetching in the scan of free resources** (22a241cf) took 83.9 µs against 82.0, in a full fleet of 50,000 workers. It is reverted.
- **My first prefetch for the directory** loaded eight writes of each scope. Most writes go to the one network that all services share, so it missed them.
- **The cached longest stop had two bugs,** which reached the main branch because I had run only selected tests. It panicked on a damaged snapshot without a task spec, and it depended on the level at which
  the config was written. `TestDamagedSnapshotIsRefusedWithoutPanic` and `TestEveryWrittenStateReloads` found them.
- **A row of loads first had 13 planes,** enough for `MaxWorkerTasks`. A worker of level 5 can exceed that limit, so a row now grows.

## What stands in the way

The profile is flat. On separate machines, status updates are 26%, reconciliation 32%, commands 18% and sealing 14%. By kind, allocation is 13%, stalls in prefetches 7%, and write barriers 4%.
A command copies 3.4 services and 4.8 workers, and hashes 19 nodes of the assignments tree, whose form workers verify. None of the following was built, so the gains are estimates.

| step | estimated gain |
| --- | --- |
| Execute the next block while this one is sealed. Consensus must then take a block's hashes later than its state. | 14% of the thread, and a third with networks |
| A task record of 96 instead of 144 bytes. The buffers of tasks are a sixth of the garbage. | 2% |
| Keep results with their session, and claims in sorted chunks, instead of in B-trees. | 5% |
| At level 6, hash only the changed fields of a task. | 3% |
| In a full fleet, filter by free resources only the words that a search visits. At 100,000 workers, the filter and the search are about 40% of all work. | Unknown |

Together they would not reach 25 µs. That needs services to execute in parallel, and they share the workers' loads, the sequence of task IDs and the order of the hashed writes.
