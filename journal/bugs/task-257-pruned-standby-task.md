# TASK-257: a move stopped a replica although a prune had deleted its image on the target

**Found by** an independent tester of the operator's tools (a model), in 3 of 3 runs.

**How it showed.** During the copy, `docker system prune -af` deleted the standby container and its image, and the registry became unreachable. The move stopped the replica and committed, and every start failed.

**Cause.** The managers record once that a held task is prepared, and the agent did not notice that its container was gone.

**Fix.** The driver inspects the container of each held task once a second. The agent prepares a lost one again, and a failure cancels the move in any phase. Until that has succeeded, it states no move as complete, so a slow pull cannot be overtaken by the commit.

**Cost.** One request a second for each held task. That pull also delays the worker's other moves. A prune in the last second before the commit, or after it, still needs the registry, like any restart.

**Test.** `TestMoveStopsNoTaskAfterAPruneOfItsTargetWithoutARegistry`. No test has the slow pull.

The same tester saw "the agent gives no valid description" for a failed preparation with several lines. They are now joined: `TestMoveReportsAFailedPreparationWithSeveralLines`.
