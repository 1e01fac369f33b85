# TASK-237: a stop-first rebalance stopped tasks during a status wait

**Found by** a developer (a model), while collecting the rules for stops in one function.

**How it showed.** Just after an outage or a pause, a rebalance stopped a ready task although the state still had the earlier status of the other replicas.

**Cause.** The status wait postponed the turns of a list of services, which omitted those with a rebalance. A move whose replacement became prepared, a volume move and the drain timeout of a job
did not ask either; those three were found by reading.

**Fix.** `Store.FindStopObstacle` refuses each of these stops during a status wait or a pause, and a rebalance continues afterwards.

**Test.** `TestStopFirstRebalanceWaitsForTheStatus`.

**A later finding.** A drain also stopped a task at once that was unready only by its outdated status. It now moves as a ready one does during a status wait. A seed in `TestWorkloadsThatHaveShownBugs` shows it.
