# Histories of workloads

Schedules, canaries, preemption, undo and pauses each worked alone, and broke promises together. No generator combined them: the volume oracle judges only data, and the histories of
package `state` compare hashes.

## Design

The generator reuses the volume oracle's cluster, steps with their own seeds, shrinking and transcripts. It has its own agents, because those of the oracle consult the ledger at every start.
The checks read the simulated processes, the commands and the public queries. They import nothing below package `state`.

A feature counts only if it took effect, such as a victim that stopped or a run that got a task. The test fails if a pair of features occurred in no history.

It has no volumes, networks, GPUs, removed workers or faulty manager, and does not judge whether a preemption was due or minimal. A region's return needs 5 minutes, which few histories last.

## Wrong guesses

- The first checker flagged more histories than the product did. It had to learn documented exceptions: a service without slots has no canary stage, and `service resume` after a restore accepts a repetition.
- The query of tasks omits those of a removed service. The agents therefore never confirmed their exits, which went unnoticed until a fix made new tasks wait for them.
- Rejecting a second rollback seemed to end TASK-238. A deploy between the two brought it back in 34 of 20,000 histories.

## One function for the cluster's own stops

`Store.FindStopObstacle` replaced the separate rules of drains, rebalances, returns, volume moves and preemption. Writing them as one table showed the empty cells: moves had no rule for the last ready task (TASK-236),
and several ignored the status wait (TASK-237). A scale-down does not call it. It is never refused, and only chooses among slots, so the call would cost every scale command and decide nothing.
