# Bulk work at level 5, and the order of pushes

## Problem

Commands waited behind bulk work in three uneven mixes: large services, dense workers, and a full fleet with storms of crashes. [An unreleased
commit](bulk-work.md) had found the causes. New profiles agreed: reads were 34% of a manager's CPU time with large services. With dense workers,
pushes were 27%, and an agent spent 25% decoding the four copies of each assignment and 22% searching for its tasks in them.

## Changes

| change | origin | measured by itself |
| --- | --- | --- |
| Smaller budgets, commands before a rollout's batch, and a charge for the filter of resources (level 5) | ported | See [that entry](bulk-work.md). |
| No charge for the expansion of an expected delta, merged spec sets, parallel pushes by task count, and a worker's matching by lookups | ported | The same. |
| A read encodes each task from one scratch message into a pooled buffer | new; replaces that commit's pool of messages | `BenchmarkReadLargeService`: 2.5 ms and 14 KB, against 3.4 ms and 1.7 MB. The bytes of the result are unchanged. |
| An agent decodes a pushed assignment once for its four streams | new | Not measured by itself. |
| Each worker has a primary and a secondary manager, which push to it first | new | In `TestManagersDivideABacklogOfPushes`, all workers are served within 35% of the backlog, or 60% beside a faulty manager. Its latency was not measured by itself. |

The order of pushes is a matter of probability. If four managers each take 1,000 workers in a random order, a worker is still unserved at the fraction t
of the backlog with the probability (1 - t)^4, so the last one waits until t is about 0.8. A partition needs 0.25, and 0.5 beside a manager that withholds
its pushes. An eighth of each batch goes to each later rank, because a saturated manager would otherwise never serve the workers of a faulty primary.
The partition ignores distance, because a manager has no region.

## Measurements

The runs alternated the commit before these changes with the one after them, on a virtual machine with 32 AMD EPYC vCPUs, with profiling on. **Its host
was overloaded:** the vCPUs waited for 390 to 1,350 s in each round of 90 to 150 s, so the old build was slower than its published figures.
Neither build had the store's shared buffers. The figures are effect p50/p99 in ms.

| mix | before | after | target for p99 |
| --- | --- | --- | ---: |
| Large services, no added delay, 6 s, seed 5201 | 138/370, 120/308, 136/381 | 80/252, 119/398, 85/472 | 50 |
| Dense workers, no added delay, 6 s, seed 5202 | 452/921, 53/143, 26/84 | 20/80, 25/75, 28/76 | 15 |
| Their drains alone | 560/1,376, 144/355, 107/276 | 134/487, 140/510, 148/528 | |
| Five times the fleet, full, two storms, 10 s, seed 5203 | 171/502, 171/348, 117/255 | no result, 101/186, 104/204 | 150 |
| Its setup, in s | 12.0, 6.1, 5.9 | no result, 5.4, 5.2 | |

The first round had the longest waits for the host. In it, the old build's full fleet did not converge and had 12 violations, which were not kept, and the
new build's run reached the benchmark's time limit.

**The drain of a dense worker has become slower,** and dense workers make 7,200 to 8,200 changes a second instead of 11,000 to 12,000. The likely cause is that
each block hashes whole assignments, so smaller budgets buy fewer changes for that fixed cost.

The new order of a service's steps passed 10,000 further random histories of the property tests, and 5,000 further seeds of each test of the operator's invariants.

## What remains

- **Reads of large services.** The CLI's and the client's `GetService` omit tasks already, and the lab's reads ask for all of them. A manager builds about
  1.9 pages for each read, because all four build every page, and again if their heights differ. Two managers would suffice for a pinned page, but a manager
  pins a state only while it builds its pages, so a faulty one of the two could then fail a long read. That was not built. The profile of one page is flat.
- **Dense workers** need a commitment to each task instead of one hash of the assignment.
- **Hashing a block while the next one executes** was not built. `finishBlock` was 7 to 15% of a manager's CPU time, and half of the executing thread's, but it
  also contains the reconciliation, and the vote must wait for the hashes in any case.
- **The setup at ten times the fleet, the replay after a restart and the CPU time at peak load** were not changed or measured.
