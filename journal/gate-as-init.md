# The gate as a container's init

## Problem

A job must run again after an interruption, and not after a completion. The driver inferred which had happened from the engine: its exit code, its last 256 events, its version, the start time of its process, and the
signal handlers in `/proc`. A watcher did the same while no agent ran. Seven bugs remained after up to three fixes each: [TASK-15](bugs/task-15-completed-job-reruns.md), [23](bugs/task-23-interrupted-start.md),
[58](bugs/task-58-stopped-job-counts-as-complete.md), [64](bugs/task-64-pending-creation-of-an-earlier-agent.md), [67](bugs/task-67-containerd-outage-repeats-job.md),
[68](bugs/task-68-adopted-dead-task-stays-running.md) and [75](bugs/task-75-engine-restart-loses-exit-code.md). The engine does not keep the facts, so each fix traded a false completion for a repeated job.

## Options

Only the third was built.

| Option | Result |
| --- | --- |
| Read containerd | The engine deletes the container there before it stores the exit, and signals stay unrecorded. |
| An init for every container | It needs no change of the assignment. But some images require PID 1, and a server's exit code decides nothing. |
| An init where the restart condition is not `any` | Chosen. The worker never sees that condition, so `AssignedTask` has `runs_to_completion`, from feature level 5. |

Every gate records the start, whether or not it remains. The earlier file `unreleased` was removed by the agent before the release, so a crash in between still failed a task that never ran.

## The record

- **A descriptor, not a mount.** A mounted file would have to be writable for any user of the container. The agent locks the open file and passes it, so the lock has no gap, and shows the init's exit in any PID namespace.
- **A mapping, not writes.** A task's `fsize` limit of 0 would fail a write.
- **The init keeps the descriptor.** With only the mapping, `/proc/1/fd` would not lead to the file. But on overlayfs a mapping holds the underlying file, and the lock would end early.
- **The init stays dumpable.** Otherwise it could hide the file too, but images write their logs to `/proc/1/fd/1`. A container's root can thus change its own record, as it can its `/etc/hosts`.
- **Signals are synced with the status.** Without a status the task has failed anyway, and a blocked disk then delays no signal.
- **A signal counts before an exit that is pending with it.** A shutdown signals all processes at once, so the command may exit before the init wakes.
- **Signals from inside the container do not count,** since some jobs end with `kill 1`. The kernel shows a sender outside the PID namespace as PID 0. For that to work, the gate replaces `docker-init`.

## What failed

The first version assumed that runc clears `noexec` when it makes the gate's bind mount read-only. That held with Docker 20.10, and not with 29. A worker without a router now checks its data directory.
Whether the engine sees that directory cannot be read from `/proc` without privileges, so the engine's refusal of the mount decides.

The init first had exactly the container's capabilities. With `cap_drop: ALL` and `cap_add: SETUID`, it could not signal a server that had changed its user, which was then killed after the grace period.
Such a container now keeps `CAP_KILL`, which adds nothing to `CAP_SETUID`. Changing the init's own user for each signal would also work, but it would have to read the command's from `/proc`.

qemu-user cannot create a PID namespace, so the tests do not run in it. They run natively, with the arm64 gate in the emulator. No arm64 machine was used.

## Result

On a cluster with one worker and live restore, 20 job tasks exited with 0 and 20 with 7, within 2 s, while a fault began. The table counts the tasks that were reported with the exit code 7, in one run each.
With the record, the 20 others were also complete, and each task ran once.

| Fault | 0.4.0, Docker 20.10 | With the record, Docker 20.10 and 29 |
| --- | --- | --- |
| The agent is killed, and the engine restarts twice | 16 | 20 and 20 |
| containerd stops for 49 s, and the agent restarts | 11 | 20 and 20 |
| The agent is killed 8 times during the starts | not run | 20 and 20 |

## Costs

- Each start syncs a file three more times. Start times were not measured again.
- A job's shell is no longer PID 1, so a stop signal kills it unless it has a handler. So does its own signal: with `trap 'kill 0' EXIT`, a job that completed as PID 1 now fails with 143.
- An image that requires PID 1, as with systemd or s6-overlay, needs the condition `any`, and cannot be a job.
- A command that ignores the signal and completes counts as interrupted. Reading its dispositions was the source of two earlier fixes, and its children may have got the signal at a shutdown.
- A task that was created below level 5, or with the condition `any`, has no init and no watcher. Its exit code 0 counts only if nothing casts doubt on it, so such a job runs again more often than in 0.4.0.
