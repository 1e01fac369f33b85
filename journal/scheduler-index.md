# The scheduler's index

## Problem

Placement prefers the spread group, and then the worker, with the fewest tasks of the service, and then the least loaded
worker. The order of workers therefore differs for every service, and the set of candidates for every list of constraints.
The state is copied on write for each block, so every index entry that a task change touches costs a path copy. A scan of
all workers is out of the question: the naive scheduler of the tests (unoptimized, with maps) takes 1.9 to 4.6 ms a decision
at 2,000 workers, and 43 to 69 ms at 20,000.

## Options

Only the last was built. The others were rejected by argument.

| option | why not |
| --- | --- |
| An ordered index of workers for each distinct constraint list | One task change reorders its worker in every such index, so the cost grows with the number of distinct constraints. |
| Classes of workers with equal labels, each with a heap | One rack or host label makes each class a handful of workers. |
| A round-robin cursor | Constant time, but it ignores load, and scans the fleet when capacity is tight. |
| Bitmaps and bit-sliced counters, with no index per service or constraint | Chosen. |

Each attribute value has a sparse bitmap of workers, so constraints are intersections. Task counts, per service and in all,
are bit-sliced: plane p of a word holds bit p of 64 workers' counts, and the minimum over any subset of them takes one
operation per plane. A task change writes one word of the service's counters and one chunk of 64 workers. One pass collects
all workers that tie, and they stay the best until each is used, so a bulk placement pays for few passes.

## Measured

`BenchmarkSelectWorker`, three runs on a loaded machine, first decision of a new selector:

| workers | bitmaps | naive |
| --- | --- | --- |
| 2,000 | 4.6 to 5.3 µs | 1.9 to 4.6 ms |
| 20,000 | 26 to 33 µs | 43 to 69 ms |

So the cost is not independent of fleet size: it is linear with a factor of 1/64. My estimate for 20,000 workers had been 3 to
6 µs. It ignored that the benchmark interleaves four regions in every word, which makes four passes, and that each word's load
chunk is behind a pointer. Selection is 11% of a block of ten scale commands at 2,000 workers and 33% at 20,000, where the
whole block takes 0.45 to 0.61 ms. A lower bound per chunk could skip words, but constrained services leave some workers in
every chunk less loaded, which would defeat it, so I did not build it.

`TestSelectorAgreesWithNaiveScheduler` compares each decision of both, for starts and stops, on random histories.

## Services that fit nowhere

A blocked service waits in a group keyed by its requirements. Freed capacity wakes only the group's first member, and each
member that leaves wakes the next. Waking all of them would cost one failed attempt per waiting service for each freed slot.

The first version kept one bitmap of "contended" workers, set it for every admitted worker, and cleared a bit when a scan of
the groups found none that the worker could ever run. I took that scan for a negligible one-time cost. With 10,000 groups it
is paid once for each worker, a few at a time, by unrelated commands:

| block of 10 scale commands beside 10,000 distinct unschedulable services | 2,000 workers | 20,000 workers |
| --- | --- | --- |
| lazily cleared bitmap (one run, after 1,000 warm-up blocks) | 0.87 ms, p99 6.0 ms | 6.7 ms, p99 29 ms |
| groups that no worker could satisfy are kept out of the scan (three runs) | 0.29 to 0.34 ms | 0.50 to 0.67 ms |
| no such services | 0.32 to 0.34 ms | 0.45 to 0.61 ms |

Both structures are supersets that only skip work, and the budget is never charged for what they skip, so a fleet restored
from a snapshot decides the same. What remains: in a full cluster, a freed worker is checked against each distinct satisfiable
group whose CPU demand it meets, outside the budget.
