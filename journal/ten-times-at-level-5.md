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
