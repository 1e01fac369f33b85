# TASK-170: volumes that could not be created blocked all later volumes of their worker

**Found by** an independent tester of limits (a model).

**How it showed.** With 24 volumes of a missing plugin, or 300 missing host paths, a worker created no further volume. A database that moved there stayed down, because its new marker was never activated.

**Cause.** Two queues served the lowest copy IDs first, and a failed order stayed in both. The agent gave its eight attempts to the first due orders, and the assignment listed the first 256.

**Fix.** The agent has eight attempts for each kind of order: markers, deletions, and the creations of each driver, with the retries of each apart and the longest waiting first. That needs no feature level.
From level 6, the assignment lists markers, then plain creations, then deletions and the creations of plugins, and the failed orders last. If those alone exceed an assignment, they take turns every 30 s, so a repaired host path is found.

**Rejected.** Moving an order to the back at each report of its failure needs no timer, but would write 256 records every second for as long as the fault lasts.

**Cost.** A store with more than 256 failed orders gets a new assignment every 30 s. Copies and stores have new fields.

**Tests.** `TestSlowlyFailingOrdersDelayNoOtherKindAndTakeTurns`, `TestFailedOrdersDelayNoNewOne`, `TestFailedOrdersBeyondOneAssignmentTakeTurns` and `TestFailedDeletionYieldsToOtherDeletions`.
