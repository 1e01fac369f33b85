# Invariants of the orchestrator

## Problem

The first release certified decisions that were wrong. A scale-down during a stalled update kept the two unhealthy tasks of ten. Each
retry of a paused update cost one more healthy replica. With a one-hour update delay, a drain and a crash took a canary from 1 of 4
replicas to 3 of 4. The property tests had passed 12,000 histories, because they checked the fleet's bookkeeping against itself, and
nothing that an operator relies on.

There were two root causes. A slot did not know its revision, so every start used the newest spec. And the slot's phase stood in for
readiness, although a restarted or newly added task is in the steady phase before it is ready.

## Decisions

These were made by argument and checked by tests. None was timed against its alternative.

- **A slot stores a revision number**, and the service retains the earlier revisions that slots have. Keeping only the old task spec was
  rejected: a restart would then obey a mistyped constraint of the failed update, and stay pending.
- **A derived index holds the unready slots**, sorted by reason and revision. A scale-down, the choice of a batch and the availability budget
  each take a few seeks. An index of unready tasks was rejected, because lost predecessors would have to be skipped on every batch.
- **Replicas that a scale adds during an update get the stable revision.** They are then outdated and unready, so the next batch takes
  them without using the budget. Giving them the new revision would spread it, and an autoscaler's starting tasks would use up the budget.
- **A scale-down keeps one canary.** Removing the unhealthy batch first is not enough: the batch is then empty, and the rollout stops the
  next ready tasks. Pausing the update would fail every deploy that meets an autoscaler. Waiting and retrying only postpones the loss.
  Continuing start-first would run two processes in one slot of a stop-first service. The canary costs one task above the new replica
  count, which is never above the old count.
- **Batches still do not wait for the monitor period**, which would add 5 s to each step. A revision that passes its health check and
  crashes later can therefore reach many slots of an update without a delay, as in Swarm. Only an update that follows a paused one waits,
  once, because each retry of a task that is ready for a moment would otherwise take another batch. A
  [review](wrong-results-review.md) later made every update of real code wait once.
- **A new service starts above the highest version of any removed one.** A tombstone for each name would need a bound, and one version
  counter for the cluster would make every service's versions jump.
- **`secret rm` warns about a rollback target, and is not refused.** Removing the old secret is the last step of a rotation.

## What the histories found

The checker sees only commands, facts, task changes and query results. Of 1,000 histories at feature level 1, these violate each invariant:

| invariant | histories | invariant | histories |
| --- | --- | --- | --- |
| Single completion | 963 | Convergence | 292 |
| Global tasks last | 874 | Unready tasks first | 237 |
| True counts | 853 | Exclusive placement | 173 |
| Availability budget | 532 | Rollback target | 136 |
| Failure detection | 325 | Revision spread | 44 |

The first implementation of level 2 had these faults.

| seed | fault |
| --- | --- |
| 12 | A revision's success was read from its counts at the moment of the next deploy, so one recent crash or a down worker left no stable revision, and a scale-up used the failed one. |
| 49 | A pending slot of a superseded batch blocked every later update of a service with more replicas than room. |
| 75 | A stop-first update kept the predecessor of an earlier start-first one, and waited for room for both. |
| 98 | A rollback chose a revision that differed from the failed one only in a label. |
| 292 | A job that completed while it was being moved ran again if its secret had changed. |
| 2,792 | Counting stopping tasks against the maximum per worker counted a task and its waiting successor twice. |
| 3,633 | A drain replaced a serving task with the revision of its slot's failed start-first replacement. |
| 4,787 | A pending replica took the room of a slot in the batch, and the update waited for that slot until its deadline. |
| 41,310 | A container that was pulling on another worker took the room of replicas added in the same block, which then did not count against the budget. |
| 49,371 | Draining the worker of a never-healthy task released its batch slot, so the update stopped the next ready task. |

The checker was wrong three times. It blamed the fleet for stopping a predecessor whose ready replacement crashed later in the same block.
Its workers reported a start before the exit that the start waits for. And it counted a pending replica against the budget because that
had an unready predecessor. After the fixes, 100,000 histories of 150 random blocks and a final update pass, in about two minutes on 7 cores.

Long runs of the older property tests found two more. A batch that was still open took the last ready task after a scale-down had kept its
canary. And pending replicas were not woken when a lost task changed the revision that they would get.

The comparison of builds found another: converting a parallelism of "all", 2^32-1, to `int` changed the decisions of a 32-bit build.

## Cost

A block of 10 scale commands at 2,000 workers, beside 10,000 unschedulable services, went from 520 to 567 allocations and from 63 to 73 kB.
That includes the IDs of stopped tasks, which were added at the same time. A rollout step needs no further commit. A drain of a worker with
global tasks needs one more.
