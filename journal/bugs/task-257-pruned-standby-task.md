# TASK-257: a move stopped a replica although a prune had deleted its image on the target

**Found by** an independent tester of the operator's tools (a model), in 3 of 3 runs.

**How it showed.** During the copy, `docker system prune -af` deleted the standby container and its image, and the registry became unreachable. The move stopped the replica and committed, and every start failed.

**Cause.** The managers record once that a held task is prepared, and the agent did not notice that its container was gone.

**Fix.** The driver inspects the container of each held task once a second. The agent prepares a lost one again, and a failure cancels the move in any phase. Until that has succeeded, it states no move as complete, so a slow pull cannot be overtaken by the commit.

**Cost.** One request a second for each held task. That pull also delays the worker's other moves. A prune in the last second before the commit, or after it, still needs the registry, like any restart.

**Test.** `TestMoveStopsNoTaskAfterAPruneOfItsTargetWithoutARegistry`. `TestAgentCompletesNoMoveWhileItPreparesALostTaskAgain` has the slow pull.

The same tester saw "the agent gives no valid description" for a failed preparation with several lines. They are now joined: `TestMoveReportsAFailedPreparationWithSeveralLines`.

## A restart of the target's agent

**Found by** an independent tester of this fix (a model), in 2 of 2 runs.

**How it showed.** The prune ran while the target's agent was stopped, or the agent was killed after it, and the registry hung. The restarted agent was still pulling when it stated the move as complete. The move committed, and every start failed.

**Cause.** The set of lost tasks was only in memory.

**Fix.** Each held task of an agent's first authorized assignment counts as lost until this process has prepared it. Waiting for every unprepared held task would be simpler, but then the first pull for one move, or for an update, would delay another move whose replica is already stopped.

**Cost.** After a restart, the pull of any task that was already held delays the completion of the moves to that worker.

**Test.** `TestRestartedAgentCompletesNoMoveBeforeItHasPreparedItsHeldTasks`.

## Remaining limits

The same tester saw two further cases, which have no fix and no test.

- Only the commit waits for the second pull. If that hangs, the move still stops the replica, which starts on its source again once the move is cancelled. The managers have no status update that withdraws a preparation.
- The driver watches the container, and not its image. After `docker rmi -f` of the image alone, the move committed and the replica was down (one run). That is a start that fails only on the target, as in [TASK-255](task-255-move-ignores-shared-volumes.md).
