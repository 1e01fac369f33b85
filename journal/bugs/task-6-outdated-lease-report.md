# TASK-6: an outdated report of a missing lease stopped running tasks

Found by an independent tester of known leads (a model). While 2,000 workers connected to starved managers, up to 1,723 tasks ended as
`worker_unavailable`, many of them on workers that held a lease.

**Cause.** A missing lease passes through a heartbeat, a scan, a queue and a commit, and the worker can regain the lease meanwhile. The orchestrator
then stopped every task whose start was not yet confirmed, and ended the waits for exits. An irreversible step rested on two unrenewed reports after 3
s, where a dead worker needs three renewed ones after 10 s.

**Fix.** From feature level 4, a missing lease only excludes the worker from placement. If it lasts, the managers report the worker as unresponsive,
and it is evicted. A missing engine still moves tasks at once, because no eviction follows it. An earlier heartbeat or a renewal of the reports would
only shorten the window.

**Test.** `TestMissingLeaseStopsNoTaskAndEndsNoWaitForAnExit`. Two tests pinned the immediate move: one now marks the worker down as the managers do,
and the other uses a missing engine.

**Cost.** The unstarted tasks of a worker without a lease move after about 13 s instead of 4, as those of a dead worker do.
