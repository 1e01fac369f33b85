# Evictions wait 3 s

## Problem

With the west partitioned at peak load, one slot moved up to three times:

```sh
quorate-lab generate t.jsonl --fault partition:region:west@5s+15s --duration 25s
quorate-lab run t.jsonl --history history.jsonl
```

The first guess was that the rate limit left down workers schedulable until their eviction. That was wrong: a worker is
unschedulable from the block that marks it down. The history showed the cause. The last heartbeats of a region are spread
over the 2 s interval, so its workers are marked down over more than 2 s. The first ones were evicted at once. The spread rule
prefers the region with the fewest tasks of the service, which was the one that had just lost them, so most
replacements went to a western worker that no manager had called silent yet.

| seconds after the first eviction | replacements in the west | elsewhere |
| --- | ---: | ---: |
| 0 to 2.25 | 5,567 | 978 |
| later | 0 | 6,215 |

## Options

| option | judgement |
| --- | --- |
| Make a worker unschedulable when three reports first call it silent | Not built. That is one report, 250 ms, before it is down, of a window of 2 s. |
| Report workers that are late by 6 s, and place nothing on them | Not built. It adds no delay, but needs a second list in each report and a second worker state. |
| Hold evictions until no worker has gone down for a while | Not built. One flapping worker would hold all others. |
| Evict each worker 3 s after it is marked down | Chosen: one heartbeat interval, plus 1 s for the reports and commits. |

## Result

In the same run, 0 of 7,026 replacements went to the west, against 5,567 of 12,760. The price is that a lone failed worker's tasks
are replaced after about 13.5 s instead of 10.5 s. A worker that returns within the delay keeps its tasks.

Commands still place tasks on a failed worker during the 10 s before it is marked down. Those tasks move once.

## A cause that a later command overwrote

One run with a lost region failed the checker with a stop that nothing explained. A cut-off client had drained and then activated a worker, and both
commands landed in one block while the worker was down. The drain evicted it, as intended, but the activation replaced the worker's pending
cause. My first two small traces did not reproduce it, because the worker was not yet down. An eviction now keeps its cause until its review.
The checker is unchanged, and the same seed passes.
