# Evictions after shared outages, and workers without a lease

## The end of an outage

Eight agents paused for 18 s and resumed within a second. Evictions were paused while most were down, but each worker's 3 s delay had long expired, so
the block in which the fourth returned evicted the other four. A restore did the same to 13 of 18 tasks.

A fixed grace period from the end of the pause repairs that example. Listing the other ways in which workers return together gave four more:

| case | rule |
| --- | --- |
| The return takes longer than the grace period | Each return of an affected worker renews it. A worker that fails again later renews nothing, so flapping cannot keep a dead worker. |
| An operator points each worker at a restored cluster | The period is 5 minutes instead of 13 s. |
| A whole region fails, too small for the pause, and its tasks fit nowhere else | All its workers are evicted, and the first to return received every replacement. A return now cancels the evictions of workers that were marked down within 3 s of it. |
| The managers fail just after a worker was marked down | A jump of cluster time by 5 s begins a grace period. |

A cluster of two workers never paused, so its global tasks were restarted. It now pauses when both are down. The price is that a worker which stays dead
after a shared outage is evicted 13 s after the last of its peers has returned. A drain still evicts it at once.

## A worker that reaches two managers

It has no lease and starts nothing, but only two managers found it silent, so it stayed up and received tasks. Heartbeats now name the managers that the worker misses.

My first plan was to count such a heartbeat as silence. While one honest manager is down, a faulty one could then evict any worker by withholding its replies.
So there are two steps. Two managers that hear of a missing lease make the worker unschedulable, which moves nothing. It counts as silent only if the managers
that it misses have recent reports in the state, so the fault is on its own side. The same report field carries a changed capacity and the refusal of a second agent.
The first step [later](rare-failures.md) got the same condition as the second.

## Late replies

An eighth of the fleet could delay every eviction by 10 minutes, by reporting late replies. The evidence is only about those workers, unless they are a majority, which
could pause evictions anyway by being down. A smaller group now extends only its own members' timeout, to 1 minute. The table of late replies moved into the witness's
observations, which also ends the counting of removed workers.
