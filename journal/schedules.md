# Scheduled jobs: runs that own their slots

**Problem.** A nightly job needed cron and an operator's key on some machine. In the cluster, an instant must start exactly one run whichever manager leads, and a deploy must start none.

## What an idle job is

| Option | Why not |
| --- | --- |
| A run scales the job from 0 and back | Quotas and the admission of volumes read the replica count. A run would skip both checks, or fail them at night. |
| An idle job keeps finished slots | A scale-up needs slots that never ran, and a failed run leaves the fleet degraded until the next one. |
| A new revision for each run | Ten runs would push every rollback target out of the history. |

The choice: the replica count stays for quotas and volumes, and the reconciliation reads a separate slot target, which is 0 between runs. A run's revision stays in the list that rollouts use
for earlier revisions, so a restart within the run has the old spec and its secret versions. Only the chosen option was built.

No code that changes a slot or a task wakes a run. The end of each block derives the job's position in one index from its record, and a snapshot rebuilds that index with the same function.

## What differs from the design

- A schedule that selects every hour continues through a repeated hour. "A repeated time runs once" would pause `*/5 * * * *` for an hour each autumn.
- `@every` counts from the Unix epoch, so a redeploy or a resume does not shift it.
- A job cannot lose its schedule, because a job without one runs at its deploy. Overlap, deadline and timeout need a schedule.
- The timeout uses the orchestration clock. On cluster time, an outage would fail runs whose exits were only waiting to be reported.
- A run of 0 replicas is skipped, and one without an eligible worker fails. Either would otherwise advance the metric of the last success.
- `task restart` assigns its replacement inside the command. As a move in the service's turn, it could be undone silently: several rules reinstate a predecessor whose worker is healthy.

## Cost

`go test ./internal/state -run xxx -bench DueSchedules -benchtime 1x -cpu 4`, with 30,000 tasks on 2,000 workers and 10,000 jobs, three runs on a shared machine:

| Blocks | Count | Median | p99 |
| --- | ---: | ---: | ---: |
| 8 scale commands each, no job due | 2,500 | 226, 233, 233 µs | 856, 806, 1,058 µs |
| The same, until all jobs have run | 5,049 | 311, 328, 329 µs | 936, 1,041, 1,125 µs |
| No commands, until all jobs have run | 207 | 1.3, 1.7, 1.3 ms | 2.7, 11.2, 3.0 ms |

Beside commands, a block starts about 2 runs and takes 0.1 ms longer, which is 0.1% of the target for the main job's p99. At 200 blocks a second, the last run starts after 25 s.
The p99 of the execution itself rose by 9%, 29% and 6%. The machine had a load of 100 to 300 on 32 cores, and an earlier run gave 1,642 µs without due jobs and 1,270 µs with them,
so that column is mostly noise. The latency of commands on a cluster was not measured, because the lab's traces have no schedules.

The search for the next instant takes 1.3 µs in the slowest calendar that validation admits.

## What went wrong

- `time.Time.ZoneBounds` ends a leap year one day early where a rule continues the zone's table, so the walk over transitions steps over that day itself.
- The dashboard showed no `job.*` event on a job's page, because the history indexes events by a fixed list of subjects. Only the screenshot showed it.
