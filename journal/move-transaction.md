# A volume move as a transaction

**The problem.** At feature level 5 a move stopped its tasks as soon as the data had converged and the scheduler's limits admitted them. Testers (models) of release 0.5.0 left replicas down in five ways, most without any fault:
[TASK-172](bugs/task-172-cancelled-drain-leaves-replica-down.md) to [TASK-176](bugs/task-176-hung-target.md). In each, the move had stopped a task before it knew that the task could start again.

## Reserving and pulling

The options were compared by reading the code. Only the third was built.

| Option | For | Against |
| --- | --- | --- |
| A reservation in the move's record, and specs in its order | No task without a slot. | Each limit of a worker needs its own count. Specs and registry credentials reach a worker only for its tasks, so the dispatcher, the guard and the agent would all change, and an agent of 0.5.0 would never report a pull. |
| A held successor in the replica's slot, as in an update | The orchestrator has holds already. | A rollout, a restart and an eviction all use the slot's second task, and a hold would last for hours. Its preparation needs a copy that does not exist yet. |
| A held task outside the slot, with a tmpfs for each volume | Every limit counts it without new code, and any agent that holds a task prepares it. It also finds a missing secret or read-only host path. | Each loop over a worker's tasks that assumes a slot needs a condition, of which there were eight. |

A standby task is in none of its service's counts. Otherwise it would look like an outdated task to a rollout, and like a starting one to every command that waits. A task record has grown by a byte, which its alignment makes eight.

A standby task keeps the shared volumes ([TASK-255](bugs/task-255-move-ignores-shared-volumes.md)), and jobs that will run again have one too ([TASK-256](bugs/task-256-move-ignores-jobs.md)).

A failed preparation cancels the move instead of being retried. The standby task exists from the command on, so the failure usually comes before much is copied, and the command reports it at once.

## Updates

The first idea was to give the standby task the slot's new revision, and to move during the update. A cancellation would then restart the new revision on a source whose pull hangs, or that has no room for it.
Returning the slot to the old revision does not help while the rollout runs, because that replaces an unready task at once. So the move waits for a running rollout, and returns a slot to its running task only when the rollout has halted.

The volume oracle found two gaps in that rule, in 10 of 20,000 histories of moves. A slot whose update drops the moved volume is not in the group, although its old task mounts the volume. And a rollout that has tolerated its failures
completes, and drops the revision of the task that still runs. The move now waits for every slot with a predecessor that it cannot return to.

A second tester showed that the rollout has to wait for the move too ([TASK-225](bugs/task-225-update-during-stop-of-move.md)). With that, the move need not wait for a rollout that lacks room ([TASK-226](bugs/task-226-move-and-update-wait-for-each-other.md)).

## The restart on the source

Letting every replica with a local volume restart on a draining worker would have been one condition. But a drained worker would then start tasks whenever their service was scaled up, or after its reboot. The guarantee belongs
to the slot's reservation instead, and ends with the next task. The first version set it at the stop. It is now set at the cancellation, which also covers a move that had stopped its tasks before the raise.

## Deadlines

The last pass can rightly take as long as reading all open files, and sends nothing while they are unchanged. A fixed deadline would therefore fail large volumes, and one from the bytes sent would too. The state machine allows the time
that the passes took to converge, plus 2 minutes. That can be hours, so the source also times each read and write of its connection, which finds a hung target in 60 s at any size.
