# Running 15,000 children, at most once each

## Problem

One process must supervise 15,000 children within 20,000 descriptors and the machine's 32,768 PIDs, which threads also
consume. It must find them again after a crash, and never start one twice. All figures are from a shared 32-core virtual
machine with ext4.

## Waiting for children

| option | measured | verdict |
| --- | --- | --- |
| `os/exec` with `Wait` | 1,000 children: 1,004 threads, 1,010 descriptors | Runs out of PIDs, and Go stops at 10,000 threads. |
| A pidfd each in the runtime's poller | With 15,000 descriptors open, fork and exec take 5.5, 5.6, 6.0 ms instead of 0.46, 0.48, 0.50 ms | Each fork copies the descriptor table and exec closes it, so starts become quadratic. |
| `SIGCHLD`, then `waitid(P_ALL, WNOWAIT)` | 15,000 children: 21 threads, 12 descriptors, 1.43 ms per start | Chosen. |

`wait4(-1)` would steal the children of other code in the process, so the reaper only peeks, and reaps by PID. The peek has
a second use: the zombie still holds its process group's ID, so the driver can kill the leftovers without a race against
PID reuse. Another owner's zombie hides the rest from `P_ALL`; the reaper then asks each child in turn.

Adopted processes are not children, so they do need a pidfd each. Adopting 15,000 took 1.2 s and stopping them 1.1 s. Until
they exit, new starts pay the slower fork. A real worker has at most 4,096 tasks.

## At most once

The task's record is synced before the fork.

| start of a sleeping task (1,000 each, alternating) | ms |
| --- | --- |
| with the fsync | 1.11, 0.98, 0.83 |
| without | 0.68, 0.64, 0.69 |

The fsync could be avoided by failing, after every reboot, each assigned task that has no record. That would also fail
tasks that never ran, to save 0.3 ms, so it was not built. The PID is appended after the fork, without a sync: if the
page cache is lost, so is the process. If the agent dies between the fork and that append, the next one finds the process by
a random token in its environment.

## Logs

These were compared on paper only.

| option | bound | while the agent is down | cost per task |
| --- | --- | --- | --- |
| A pipe to the agent | exact | `SIGPIPE` | a descriptor |
| A FIFO that the task holds open for reading too | exact | The task blocks after 64 KiB, and a crash loses its last words. | a descriptor |
| A supervisor process | exact | works, and keeps the exit code | a Go process with several threads |
| An append-only file in which the agent punches holes | after at most 0.5 s | works, unbounded | one `stat` per 0.5 s |

The file won: an agent's outage must not stall tasks, and a hole keeps offsets, so a follower's cursor needs no rotation
logic. The price is no timestamps, merged stdout and stderr, and an unknown exit code for a task that exits while no agent runs.

## Smaller findings

- A worker that forbids commands must also drop the spec's environment: `LD_PRELOAD` would run code inside `sleep`.
- With Docker's schedule, the default health check delays each step of a rollout by 30 s. Extra probes before the first
  success, whose failures do not count, remove that delay and keep the schedule on which a task is declared unhealthy.
