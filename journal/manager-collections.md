# Collections and a manager's memory at 100,000 workers

## Problem

At 100,000 workers, 1,000,000 tasks and 4,000 commands/s, collections took 9% of a manager's CPU time, and snapshots 7%. On a manager with half of its CPU time, the effect p99 was about 170 ms between collections and
450 to 750 ms during each. A manager that returned after 35 s needed 4,706 MiB, and one with service networks 4,233. At 2,000 workers, a release with large specs and secrets took 1,012 to 1,052 MiB, against 571 to 592 in 0.4.0.

**The memory during a release meets its target of 600 MiB on the nearest workload. Collections at 100,000 workers have twice the headroom, but each takes about as long as before,** so a collection still is the tail of a slow manager.

## Method

All runs were on one 32-core AMD EPYC with a load average of 20 to 230. They give memory, CPU time and counts, and **no usable latency**. "Before" is this release without the changes below.
The later builds also have other changes of the same hours. The figures for 100,000 workers are from the profiles of single runs with synthetic workers.

## Large specs and secrets

**What grew was the headroom, and not the data.** 0.5.0 let a heap above 160 MiB grow to four times its live bytes, because a large heap takes long to mark ([manager-heap](manager-heap.md)). Specs and secrets hold no pointers, so they cost a collection nothing.
A heap of 300 MiB had 60 to 90 MiB to scan, and was collected at 1,130 MiB. The extra headroom now follows the scanned bytes, and any other heap grows to 1.75 times its live bytes.

A service's revisions also held one copy each of the environment. They now share the variables that a deploy leaves unchanged.

| peak MiB of the largest manager, 2,000 workers | 0.4.0 | before | the new headroom alone | with shared variables |
| --- | ---: | ---: | ---: | ---: |
| `--environment-bytes 16384 --bulk-secrets 12 --burst 3000 --burst-length 750ms --burst-interval 15s`, 30 s, seed 6006 | 768 | 1,088, 1,188, 1,153† | 560 | **496, 506, 488**† |
| `--environment-bytes 16000 --bulk-secrets 40 --mix scale=50,deploy=47,remove=1,drain=2`, 30 s, seed 6002 | 870 | 1,250 | 680 | 603 |
| `--min-replicas 3000 --max-replicas 20000`, 12 s | | 951 | | 847 |
| The default mix, 15 s | | 276 | | 279 |
| `--multiple 5`, 10 s | | 1,290 | | 1,344 |

† These ran alternately. The other figures are single runs.

**The cost** in the first row is a collection every 2 s instead of every 8 s. Each takes about 0.2 s of CPU time, so that is 0.07 more cores. The last row grew because more of a large heap is populated in advance.

## 100,000 workers

| change | gain by itself |
| --- | --- |
| The heap grows to 3,400 MiB, instead of twice its live bytes. All of it has huge pages, instead of 2 GiB. | The headroom is 2,300 MiB instead of 1,100. With the next two rows, a slow manager marked for 1.9 s of a run of 22 s instead of 4.9. The peak rose from 2,800 to 3,000 MiB to 3,400 to 3,600. |
| The witness keeps a worker's live tasks in a slice, and no map without a pending status update. | 84 to 10 MiB, and 600,000 to 100,000 objects. The maps of pending updates are now garbage, 1% of all. |
| A heartbeat's request and reply are reused. A stream keeps no stopped timer, empty inbox or boxed time. | Those messages were 1.8 of the 21 GB that a run allocated. A stream has five objects fewer. |
| A burst does not raise that bound: a heap with two states grows by a quarter, and does not double. | Only the unit test shows it. No return of a region was run with it for this entry. |
| The changes for the directory's replicas are encoded in a reused buffer. | Growing them from nil allocated 2.6 GB in a run with networks. The result alone should be a fifth of that, which is calculated. |
| A snapshot prefetches 16 workers or services at a time, and finds most templates without a map. | Encoding 158 MiB takes 366 to 423 ms of CPU time instead of 695 to 795, four times each. The bytes are the same. |
| A snapshot pauses, for at most 2 s in all, while goroutines wait for a processor. | **Not measured.** It should keep a snapshot from taking a second processor during a collection. Three runs at 50,000 workers had a p99 of over 2 s with and without it, because the machine was overloaded. |

That pause makes a snapshot of a saturated manager up to 2 s later, so its restart can replay that much more, and it skips a snapshot sooner.

The scan for unresponsive workers was 3 to 7% of a manager's CPU time, nearly all of it cache misses. It uses the snapshot's prefetching for the workers' records, which was not measured separately.

## What stands in the way

**A collection still takes about 1.5 s of CPU time,** and the runtime gives it a quarter of the processors whatever the load. A manager with half of its CPU time needed 2.5 to 2.8 of its 3 cores on average, so it falls behind for
that long. The runtime has no setting for that share, nor for its idle mark workers.

Marking costs about 100 ns for each pointer, and no structure has most of them. A heap dump at 25,000 workers, after the witness's change, had 1.6 million objects and 3.5 million pointers. The shares marked † are estimated from the records' sizes.

| holder | share of the pointers |
| --- | ---: |
| Tasks: a template and a cause in each current and each replaced record† | 24% |
| Services with their specs, revisions and templates† | 20% |
| Workers with their specs, terms and indexes | 18% |
| Streams, sessions and trunks | 16% |
| The arrays' nodes and the assignments tree, mostly of retained versions | 10% |

Service networks add 4 million objects, four for each endpoint. Halving a collection therefore needs tasks, services and workers without pointers: handles with reference counts in place of every pointer to a template, a cause and a spec.

## Wrong guesses, and what was not built

| idea | why not |
| --- | --- |
| Start collections early, so that the executing thread never assists | Assists were 0.05 s in 22 s. Write barriers are what slows it: 1.0 s of its 8.6. |
| The collector of Go 1.25 (`GOEXPERIMENT=nogreenteagc`) | A collection of the state took 1,009 to 1,217 ms instead of 829 to 945. |
| Put a task's rare fields behind one pointer | It saves 80 of the buffers' 290 MiB, which is 3% more headroom, and no pointer. It touches over 200 lines. |
| Drop a snapshot's pages from the page cache after their writeback | Writing 160 MiB takes 0.09 s of CPU time, and 0.4 to 0.5 s when the virtual machine's host must fault the pages in. Reusing them avoids that, but every restart would read the snapshot from the disk. |
| Write a snapshot half as often | It saves 2% of the CPU time, and doubles the replay at a restart. |
