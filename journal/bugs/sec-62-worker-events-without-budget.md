# SEC-62: a worker's events had no budget, and could displace the cluster's history in hours

**Found by** an independent tester with a faulty worker (a model), in release 0.5.0.

**How it showed.** A worker stated one problem to two managers, and another to the other two. It wrote 80 to 170 events a second to the stream `cluster`, which
fills it in 2 to 4 hours.

**Cause.** Only events about services had an owner. Each block also applied both confirmed conditions again, which defeated the managers' interval between two changes.

**Fix.** From feature level 6, every event that a worker's condition or volume update causes is charged to that worker, and goes to the overflow beyond its budget.
That includes `volume.copy-found` and `volume.lost`. A block applies one condition for each worker.

**Tests.** `TestEventsBeyondAWorkersBudgetGoToTheOverflow` and `TestConflictingConditionsOfAWorkerDoNotAlternateInEachBlock` in `internal/state`, which also show level 5.

**Cost.** A worker with such an event has a row among the budgets until the next segment is sealed. While two managers still report an earlier condition, a later one can wait for their next report.

**What remains.** `worker.down`, `worker.up` and `worker.evicted` are not charged. The heartbeat timeout bounds their rate.
