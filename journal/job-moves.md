# Moves of jobs

## Problem

A drain replaced a job's task like a server's, so its work ran twice ([TASK-80](bugs/task-80-drain-repeats-job.md)). Every other reason to replace a task had the same
effect. The hard case is a task that exits with 0 after its stop signal: a shell as PID 1 ignores the signal and finishes, whereas a program that handles it exits with 0 unfinished.

## Options

| Option | Result |
| --- | --- |
| Move jobs stop-first, and count any exit with 0 as a completion. | It reports unfinished work as done, and interrupts every job at every drain. |
| Count only an exit before the signal, and run the job again otherwise. | The condition `none` still runs a job twice. |
| Never stop a job in a drain. | A hanging job blocks an administrator for good. |
| Let it finish until a timeout, count only an exit before the signal, and let the restart condition decide the rest. | Chosen. `none` means at most once, and `on-failure` at least once. |

The timeout is a field of its own. The progress deadline of 10 min would interrupt ordinary jobs, and raising it would slow the detection of failed updates.

The deadline is stored in the task, and the periodic check of each worker enforces it. A slot phase with a timer would be exact, but global slots have no phase for a
pending move, and a displaced slot takes part in the disruption budget, which a job that starts no replacement does not need.

A task whose start is unconfirmed may be running, so it stays too. It runs elsewhere only after two managers agree that its worker has reported an exit without a start.
The outcome of a stopped job needs two equal claims, like that of an assigned task. With any two claims of an exit, one faulty manager could have made a completed job run again.

## What the random histories found

The first version kept the rule that a new secret version retries a task that failed during the superseded update, even under `none`. Seed 14 ran a global job twice in that way.
Seed 5000146 did so through a start-first update, which returned a failed slot to its old task and so forgot the failure.
Both rules now apply to a job only if its task never had a process, so that new registry credentials still retry a failed pull. `service update --force` runs any job again.

## Limits

A service that is no job moves as a server does, even with the restart condition `none`: many servers state `on-failure` or `none`, and must not delay a drain by an hour.
