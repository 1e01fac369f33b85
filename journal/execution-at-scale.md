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
