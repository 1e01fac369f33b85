# The command line: waiting, identity and the development cluster

## When a wait ends

A command's receipt says that the desired state changed, not that tasks run. Docker Swarm's CLI waits for them without
any limit. A script needs an end, and a cause.

| Option | Verdict |
| --- | --- |
| One total timeout | Wrong for both ends: a 1,000-replica rollout with a delay takes hours, and a constraint typo is known at once. |
| Fail when the cluster gives any explanation for 5 s | First version. Reading the scheduler showed that it explains every draining worker, also one whose replacement merely awaits a health check (Docker's default interval is 30 s), and that the last failure of a service stays until its next revision. Both would have failed healthy commands. |
| Separate the cause from "blocked" | Chosen. Blocked means that replicas fit on no worker and no task is stopping, or that a task failed after the wait began. It ends the wait in 5 s. Anything else gets 2 minutes without progress, or the rollout's own certified deadline. |

Progress is a new minimum of the remaining work. With "any change", a crash loop keeps the wait alive for ever, because
each restart briefly runs. For the same reason tasks with a real command must stay up for 1 s. Sleeping tasks need no
such period, so `service create --replicas 20` on a development cluster returned in 86 ms (one run).

The wait polls verified reads, from 10 ms up to 250 ms apart. A push from one manager would be one manager's word.
Two things could not be observed and were added to the state's queries: whether a rebalance has ended, and the
stopping tasks of a removed service.

A failed wait has its own exit code, 6. Reporting it as rejected would invite a retry of a command that has applied.

## Which cluster a command means

A default configuration file in the home directory was rejected. With one, a user who starts `quorate dev` and pastes
its suggestion would create the service in production. So the only implicit cluster is a running development cluster.
"The most recently started" was rejected too, since a test in another terminal would redirect commands. Each `dev`
leaves a symbolic link and holds a file lock; the lock, not the link, says that it runs, so a SIGKILL leaves nothing stale.

## Bootstrap holes

- **A second `manager init` is a safety bug.** An empty data directory means loss, and leads to a safe rejoin. An
  operator who answers that loss with `init` would write a fresh first record, and the manager could vote twice in a
  view. `init` therefore refuses keys that already belong to a cluster, and says to start the manager.
- **A backup certifies itself only in part.** Its certificate does not cover the snapshot's bytes, and anyone can sign a
  file. `backup verify` and `restore` also require the configured cluster ID and an expected signer.
- **A join with an unknown outcome.** If the key were saved after the receipt, a lost receipt would use up the token and
  the name for a key that nobody has. The key is saved first, and a repeat asks whether two managers accept it.
- **A token in a service unit outlives its use.** An enrolled worker starts although its token is spent or the managers
  are down, and neither a token nor `--trust` moves it back to an older manager set.

## The development cluster

Exited processes stay down until SIGUSR1. With automatic restarts nobody could watch two managers being down.
Ports come from below the ephemeral range: they are in the genesis, and an outgoing connection could otherwise take the
port of a stopped manager.

Children get SIGTERM when the supervisor dies (`Pdeathsig`), and workers then stop their tasks. On two cores under the race
detector, one of four runs left tasks behind. The CLI restored the default action after the first signal, so that a second
Ctrl-C would end it. Linux sends the parent-death signal again whenever the child passes to another dying thread of the
parent, and the second SIGTERM killed the worker in its clean-up. With the supervisor pinned to two cores and killed
15 times, tasks were left 9 times; after restoring only SIGINT, 0 times.

`--pprof` is off because the metrics address has no authentication and a profile or trace loads the process. Turn it
on while investigating, on loopback.

## A test that passed without running

All scripts passed on their first run, but the one with a manager replacement took 1.3 s, and a replacement waits 6 s
for leases. The harness had a command named `stop`, which is also a testscript built-in that ends a script as passed.
Four scripts had run only in part. It is now `terminate`. Scanning every process's log for race reports then found a
data race in the worker's secret fetch.

## Cost

A 32-core machine with a load average of about 25, 40 workers with the memory driver, whole process, output discarded:

| Command | Seconds |
| --- | --- |
| `version` (13 ms of it is the `init` of a JSON Schema library) | 0.029 to 0.031 |
| `service ls` | 0.035 to 0.038 |
| `service create --replicas 30000`, until all run (one run) | 0.89 |
| `service ps`, 30,000 tasks, table | 0.26 to 0.29 |
| The same as JSON | 0.67 to 0.85 |

Wrong guess: that the pass which escapes unsafe runes dominated the JSON time. Copying safe runs in bulk gave 0.62 to
0.89 s against 0.67 to 0.84 s in four alternating runs, so the simple loop stays.
