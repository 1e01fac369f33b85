# Ten times the fleet at level 5

## On one machine

19,600 workers, 300,000 tasks, 4,000 commands/s and a slow manager ran for 12 s on a quiet machine of 32 cores, alternately with 0.4.0 (seed 10461, commit `6f35c390`, two concentrators for each manager).

| | 0.4.0 | with concentrators |
| --- | --- | --- |
| Effect p50, ms | 160, 150, 150 | 144, no result, 185 |
| Effect p99, ms | 352, 330, cut short | 535, no result, 536 |
| Setup, s | 11.5, 8.6, 8.2 | 8.3, no result, 7.2 |
| Peak memory of a manager, MiB | 1,963 to 2,022 | 1,562 to 1,602 |

A limit of 65 s ended five of the six runs before their final checks, and one before its setup had finished. The components used 26 to 28 cores, and the concentrators shared theirs with the agents.

## The question for separate machines

**Is the higher p99 a regression, or do the concentrators only wait for the agents' cores? And what is the p99 with service networks,** whose agents alone need about 39 cores? One machine of 32 cores can answer neither.

The smallest cluster that keeps each part off the others' cores has 120: four managers of 8, four machines of 4 for the concentrators, eight of 8 for the agents, and four of 2 for the clients.

## The answer

[The manual](../docs/internals/machines.md#with-concentrators) has the figures. The cluster was held for 28 minutes.

**It is no regression.** With cores of their own, the p99 is 213 to 269 ms, against 339 to 933 for 0.4.0. That is the sum of the concentrators, the store, the bulk work and the leader's tolerance; no run separates them.
The goal of 150 ms is missed. The median alone is 112 ms, of which the round trips explain at most 83. In the first run, the receipt had 96 ms at p50 and 196 at p99, so most of the tail arises before the commit.

**Service networks are far from the goal.** These are single runs of seed 10481:

| commit | effect p50; p99, ms | setup, s | endpoint updates |
| --- | --- | ---: | ---: |
| 0.4.0 | 676; 1,777 | 20.7 | 156,000 |
| `03cfdd14`: the directory's rate grows with the fleet | 11,564; 36,630 | 40.0 | 1,502,000 |
| `852ea77b`: it backs off | 281; 899 | 25.9 | 466,000 |
| `5a2db4f4`: it also yields while most probes are late | 316; 1,017 | 13.7 | 306,000 |

In the second row, each manager sent 26 MB/s of directory updates. A run with a temporary log showed the pacer's window at its minimum of 64 KiB, full of responses, with no push in flight. The pacer took a queue that
the directory had built for its own. In the last two rows, about 9,000 of a manager's 9,800 requests a second wait for the rate, so **their latency is bought with late endpoints.**

The second row's profile has a quarter of a manager's CPU time in building directory proofs, 10% in execution, 7% in the collector and 7% in reads. The next step is to take the directory off the manager and its trunks, by replicating it to the
concentrators, and to send less: each poll has 6 KB of proofs.

The restart of all four was not measured.
