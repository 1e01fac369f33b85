# A supervisor for each command, and records that live with the process

## Problem

Five faults of the process driver had one cause: nothing outlived the agent except the task itself.

- A task that exited with 0 while no agent ran was reported as failed, because init had reaped it.
- Its secrets stayed until the next start of the agent.
- Its log grew without bound while the agent was down.
- `echo x > /dev/stderr` erased the log, because reopening a regular file with `O_TRUNC` truncates it. Only a pipe prevents that, and a pipe needs a reader.
- A deleted, truncated or restored ledger made the agent start running tasks a second time, and it could never stop the first copies.

## Options

| option | result |
| --- | --- |
| `sh -c '"$@"; echo $? > file'` around the command | Not built. It cannot bound a log, and the shell gets the group's signals too. |
| One supervisor for each worker | Not built. It saves memory, but needs a protocol between releases, and its crash breaks the pipes of all tasks. |
| One supervisor for each command: the agent's own program, started again | Chosen. Its interface is one JSON object, one reply, two signals and one file. |

A sleeping task has no output and no meaningful exit code, so it gets no supervisor, and the lab's effect latency does not include one.
The supervisor takes over in the `init` of a package with few imports, so that much of the program is never initialized. For that reason the
trimming of a log is in `logstore/logfile`, apart from `logstore`, which imports `net/http` through the driver interface.

With `GODEBUG=inittrace=1`, a supervisor runs 127 initializers that allocate 0.4 MB, and the whole program 233 with 3.9 MB (7.5 ms against 34 ms, in single runs
on a busy machine). I had expected far fewer. Go initializes ready packages in the order of their paths, so `os/signal` follows every ready package under `github.com`.
One running supervisor had 1.5 MiB of anonymous memory and 6 threads.

## Finding tasks without the ledger

| option | result |
| --- | --- |
| Refuse to start if the ledger looks short | A restored copy is indistinguishable from a valid ledger. |
| Put the task's identity in its environment | Servers such as nginx overwrite it, and a spec can exceed the 128 KiB of one variable. |
| A second ledger on tmpfs | It outlives its processes, so a new cluster in the same directory would find stale records with its own task IDs. |
| A `memfd` with the entry as the standard input of the supervisor or the sleeping process | Chosen. It exists exactly as long as the process. |

`Open` reads one link for each process of the machine. The lab opens 2,000 new directories on a machine with up to 30,000 processes, so it sets
`SkipsScanIfEmpty`. A record counts only if the agent's user owns it: it names a secrets directory that the agent later deletes.

A task that has finished, or runs on another machine, has no record to find. The managers therefore name the assigned tasks whose start is
confirmed, in each answer to a read, and the agent fails such a task if two of them agree. One is not enough, because a faulty manager could then
fail any new task. A purely local rule (fail every task of the first assignment after a new boot) was rejected: a job that is never restarted
would not run at all if it was assigned during a reboot. One window remains: the task starts, its start is not confirmed, and both its process and its record vanish.

## Processes that leave the group

A daemon that called `setsid` outlived its task. A cgroup would hold it, but needs root or a delegated subtree. The task's token finds only processes that keep their
environment, by a scan of the whole machine. The supervisor is now a child subreaper, so every orphan of the task becomes its child, and it kills children until none is left.
What remains: a process that has changed its user, the daemon of a health probe, and one without the token after the supervisor itself was killed.

## Probes

The old task of a start-first update answered the new one's TCP probe. The driver now compares the listeners in `/proc/net/tcp` with the descriptors
of the task's descendants. It does so only until the first success, because each check scans all processes. With `SO_REUSEPORT` both tasks listen, so an
HTTP probe also checks who accepted its connection, and tries again otherwise. A process that hides its descriptors from an unprivileged agent passes
unchecked, because it could otherwise never become healthy.

## What I nearly got wrong

A shutdown sends SIGTERM to every process, and a well-behaved server then exits with 0. With exit codes recorded, `on-failure` would have left it
stopped after the reboot. A supervisor that has itself received SIGTERM therefore records nothing.
