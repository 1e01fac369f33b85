# The final check of the promises

A model that had not written the code listed the promises of the brief and the manual, recorded real processes under faults, and checked the records against that list.
It found [TASK-151](bugs/task-151-schedule-begins-in-the-past.md), and then a fault in its first fix. On 3df3e3c3, which has both fixes, every promise below held.
The harness is independent of the project's tests, and is not in this repository.

## The promises

| Source | Promise | Check |
| --- | --- | --- |
| [P1](../docs/internals/architecture.md#promises) | An acknowledged command has a receipt of three managers, and survives. | A sample of receipts is verified. Final versions and backups include every applied write. |
| P2 | Workers act only on certified orders. | Beside forged and replayed orders, the processes end up equal to the certified tasks, no task has two processes, and none of an unchanged service is replaced. |
| P3 | A read reflects all acknowledged commands, or is refused. | Reads, watches and compare-and-set on registers are linearizable. Listings equal a model. |
| P4 | Commands apply once, in one order. | Log positions agree with real time and send order. Honest managers return equal pages and snapshots. |
| P5 | Commits resume within 10 s, and nothing is half-applied. | The gaps between commits. Two services that each command writes together stay equal. Refused and cancelled commands never apply. |
| P6 | One manager cannot forge commands, status, reads or time. | All checks also run beside the lab's faulty manager. |
| [Events](../docs/events.md) | Each operation and each end of a task has one event. | A verified export is compared with the record. |
| [Concentrators](../docs/internals/concentrators.md#failures) | Their failure costs no task. | An unchanged service keeps its processes. |
| [Volumes](../docs/volumes.md) | No replica starts beside an earlier writer. | Each writer holds a lock that all machines see, and the acknowledgements do not interleave. |
| | No crash, update, rename, move or raise starts a replica on outdated data. | Each start verifies a hash chain, a mapped file and renamed files against the last acknowledged write. |
| | A reader follows its writer, and `volume rm --copy` deletes no current copy. | A job reads the volume every 10 s. A client tries to remove random copies throughout. |
| [Jobs](../docs/jobs.md) | No run starts twice or early, or overlaps another under `forbid`. With the restart condition `none`, a replica runs at most once. | The tasks' own log is compared with the events. |
| | A run succeeds only if all replicas have. `job run` starts one run if it applies, and otherwise none. | The same, with the CLI's exit codes. |
| | Resuming, deploying or restoring a schedule runs no past instant. A missed instant runs after an outage. | Two scripts send these commands as the managers return. |
| [Canaries](../docs/services.md#canaries-and-pauses) | Until its promotion, a revision reaches only the canaries. | The slots that have run each revision. A script adds restarts, drains and scaling with four kinds of volumes. |
| [Undo](../docs/services.md#undoing-a-removal) | A restore returns the spec, the secret and the volume, and runs no job. | The specs before and after, and the tasks' log. |
| [Upgrading](../docs/operations.md#upgrading) | The upgrade from 0.4.0 and the raise lose nothing and restart no task. Until the raise, a manager can return. | All checks continue through them. An unchanged writer starts once. |
| All | After the faults end, all instances are ready, and moves, rollouts and schedules continue. | The final state, within 120 s. |

## Method

**Command histories** use the Go client, the CLI and the gateway, with stand-in tasks that are sampled from `/proc`. Proxies cut, delay and narrow the links. Managers are also killed, paused,
replaced, run twice, and given empty, old or damaged directories.

**Container histories** use only the CLI. Three workers each have a Docker Engine 20.10, with or without live restore. Each worker, and each manager with its two concentrators, has its own namespaces.
Nine writers each acknowledge up to 20 synced writes a second, while clients update, scale, rename, drain, move, remove and restore them. One manager changes its faulty behavior every 4 to 10 s.
A further source of faults waits until a move has stopped its tasks, and then hits the source, the target or all managers.

An upgrade starts from the programs of b72cdbf0, with volumes in use. It restarts nodes in random order, downgrades some managers, and kills managers during the raise. In some runs, one agent keeps 0.4.0 for minutes after the raise.

**The checkers can fail.** Each full pass plants 24 errors in its records, and all were reported. A build whose last pass of a move skips one file gave 9 violations in a run with 7 moves.

## Counts

These are the sums of four full passes, on ec8d16c5, 5c0ddb1b, 6a1fd7e5 and 3df3e3c3, and of further runs on 263e81fb and ec8d16c5. They shared 8 cores of a machine whose load average was 24 to 395.

| History | Operations | Faults |
| --- | --- | --- |
| Commands, 25 runs | 880,699 operations, and 75,017 commands and reads that were compared with a model | 368 faults and upgrade steps: 149 beside a faulty manager, and 60 of concentrators |
| Containers, 22 runs, 9 with an upgrade | 21,540 CLI calls; 952,144 acknowledged writes by 2,262 tasks; 648 completed and 240 cancelled moves; 596 removed copies; 2,086 runs, 1,096 of them by `job run`; 142 promotions and 153 aborts; 584 restored services | 242 of managers, 58 of concentrators and 471 of workers; 727 periods of faulty behavior |

The workers' faults were 103 kills and 79 pauses of an agent, 87 partitions, 58 cuts between workers, 59 kills of a whole machine, 40 lost data directories, 18 killed engines and 27 kills of containers.
In the command histories, the longest gap between commits with three managers connected and none faulty was 3.6 s. The first commit after the end of any fault took at most 6.4 s.

## Results

The random faults found nothing. TASK-151 came from reading the code, and asking which rules assume that cluster time is current. Its first fix made a rollback omit the instants of the next minute, which a variant of the script showed.

Three reports were faults of the harness:

- Two runs did not converge. The harness had started an agent before its engine, and did not restart it as systemd would.
- One task had an end in the history while it ran. The harness had taken a rebalance for finished while a replacement was starting. It now also waits until no task starts or stops.

`stack restore` is rejected while a volume of that stack is moving. That follows from the rule on changes of mounts, and the message names the remedy.

## Not checked

- The loss of unsynced data. A killed machine keeps the page cache. No disk was full.
- Backups restored into a new cluster, `volume select`, moves without data, volume plugins, and moves of more than a few MB.
- Cron fields and time zones, runs that `replace` stops, global jobs, retries of jobs, and wrong clocks on honest managers.
- Service networks, the directory of concentrators, the Swarm API, task access, priorities, offline restarts, operators' bounds and the dashboard.
- That one manager cannot read a secret, and any compromised worker or concentrator.
- Throughput and latency under a slow leader, and the brief's size. No cluster had more than ten workers.
