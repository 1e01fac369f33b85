# The main job on slow machines

## The questions for separate machines

[The last table](where-the-time-goes.md) showed execution, collections, the directory and the first connections in the way. One machine with synthetic workers reproduces the first two, but sends no
packets, has no directory and cannot run 400,000 handshakes. Its clients and synthetic workers also saturate their eight cores when a region returns. The smallest cluster that can is again that of 272 cores.

1. Do 100,000 agents that start at once all hold leases within 120 s?
2. After the changes to execution, the heap, the trunks and the directory, which phases and machines limit the main job at 100,000 workers: without networks, with them, and beside a manager with half of its CPU time?
3. Do longer blocks help there?

That cluster answered them in 14 minutes. A second one of the same size has these questions:

4. Do the targets hold in three runs on new seeds, alternated with release 0.5.0? That includes 20,000 workers with networks, a starved manager and a region's return.
5. Does the fleet sustain 13,000 commands/s for two minutes?
6. With networks, does any task move while one machine of agents has half of its CPU time?

## The method

The clusters were held for 14 and 63 minutes, or 65 and 289 core-hours. [The manual](../docs/internals/machines.md#100000-workers) describes the machines, and [the last table](where-the-time-goes.md) the limit of 83 ms.
The second cluster had older processors than the first, which lack AVX-512. This entry reports every run that finished. Two were stopped early to change the order of the runs.

Manager 2 is `slow` from second 2 on. A **starved** manager 3 is stopped by signals for half of every 10 ms, or of every 200 ms for bursts, which the checker does not know. The new agents start at once, and those of
0.5.0 at 1,500 a second. In the second cluster, the checker of each run shared the faulty manager's machine with the start of the next, and once with its load (seed 64023).

The second cluster ran four builds: **A** is 59284011, **B** 4375c349, **C** is B with later fixes and 2921a079, and **D** a16efcfe. They differ mostly in the directory and the fallbacks.

## The results

| effect p99 in ms, unless it has a unit | 0.5.0, alternated | now | builds; seeds | target |
| --- | --- | --- | --- | ---: |
| 100,000 workers, 4,000 commands/s | 282, 2,305, 317 | 171, 155, **399** | A, A, C; 64001 to 64003 | 166 |
| Starting all their tasks | 21, 24, 21 s | 19, 17, 18 s | | 30 s |
| All agents start at once, until all are up | | 29 to 39 s in each run | | 120 s |
| Beside a starved manager | 896 (the second seed only) | 450, **547** | A, B; 64021, 64023 | 300 |
| The same in bursts | | **1,070** | B; 64022 | 300 |
| 100,000 with networks; starting all tasks | 53,908; 72 s (the second seed only) | **refused; 91, 36, 71 s** | A, B, C; 64011, 64012 twice | 250; 30 s |
| 20,000 with networks | 228, 214, 291 | 206, **285**, 182 | A, D, D; 64031 to 64033 | 150 |
| Their late endpoints, % | 8.9, 1.9, 1.0 | 0.06, **0.07**, 0.0002 | | 0 |
| The worst second after a region's return | 1,864 in the last table | **2,753, and two seconds with refusals** | B; 64051 | 500 |
| 13,000 commands/s for two minutes | | **952, and 0.8% refused** | B; 64041 | none refused |
| Five times the fleet, full, with storms, on one machine | 262, 152, 176 | 157, 156, **173** | ce476c4d; 63001 | 150 |
| 2,000 workers at 400/s, on one machine | 102, 105, 105 | 104, 106, 105 | ce476c4d; 63002 | no worse |

**Every target of latency is missed in the worst run.** Those for starting tasks without networks, for agents that start at once and for [the memory of a release](manager-collections.md) are met.
The last two rows precede the longer blocks and the earlier deadline.

No new run without networks had a violation. The second run of 0.5.0 moved 27 tasks without cause. At 20,000, the only violations were late endpoints. With one machine of agents stopped for half of every 200 ms,
20,000 workers with networks had a p99 of 208 ms, and no task moved (B, 64034). Build B's budget of updates gave 176 and 265 ms there on the last two seeds, but 21 and 18% late endpoints, so it was removed.

## The table

| | 0.5.0, 100,000, best | now, best | now, worst | now, starved, worst | 20,000 with networks, worst |
| --- | --- | --- | --- | --- | --- |
| **Phases: p50; p90; p99; last, ms** | | | | | |
| **Effect** | **108; 200; 284; 492** | **100; 122; 155; 237** | **109; 148; 401; 628** | **130; 337; 587; 4,149** | **115; 160; 288; 584** |
| Client to leader | 15; 30; 37; 85 | 20; 31; 37; 85 | 18; 29; 37; 60 | 20; 33; 46; 88 | 14; 25; 35; 123 |
| Wait for a block | 6; 16; 57; 135 | 6; 14; 49; 100 | 9; 44; 59; 96 | 8; 41; 74; 241 | 7; 25; 57; 217 |
| Block to voter | 28; 32; 38; 79 | 26; 31; 33; 60 | 21; 32; 56; 94 | 27; 35; 78; 89 | 26; 32; 78; 146 |
| Wait for execution | 0.5; 73; 165; 189 | 0.2; 0.6; 52; 79 | 0.3; 14; 268; 308 | 8; 183; 372; 400 | 0.3; 9; 78; 125 |
| Execution | 7; 18; 75; 102 | 4; 8; 20; 50 | 4; 10; 25; 248 | 8; 20; 55; 61 | 7; 15; 35; 62 |
| Certification | 29; 34; 39; 55 | 27; 32; 35; 68 | 27; 37; 57; 278 | 26; 35; 52; 327 | 28; 33; 40; 182 |
| To concentrator | 6; 15; 44; 126 | 5; 10; 27; 81 | 5; 11; 27; 94 | 5; 13; 44; 1,372 | 8; 29; 79; 236 |
| To agent | 8; 30; 36; 98 | 5; 25; 33; 74 | 5; 26; 34; 74 | 12; 31; 34; 634 | 18; 34; 62; 169 |
| Verification, action | 0.3; 0.6; 35; 224 | 0.3; 0.5; 14; 78 | 0.3; 0.5; 11; 276 | 0.3; 0.6; 373; 4,035 | 0.3; 0.9; 31; 397 |
| Wait for the receipt | 0.0; 0.0; 17; 28 | 0.0; 2; 15; 29 | 0.0; 7; 21; 33 | 0.0; 1; 19; 57 | 0.0; 0.0; 13; 36 |
| **Shares of the mean effect, %** | | | | | |
| Sending: propagation | 53 | 68 | 51 | 37 | 56 |
| Sending: the rest of those four phases | 10 | 8 | 11 | 8 | 13 |
| Computing: execution, verification and action | 9 | 6 | 5 | 13 | 8 |
| Waiting for the leader's next block | 7 | 9 | 16 | 9 | 9 |
| Waiting for the execution of earlier blocks | 13 | 2 | 9 | 27 | 3 |
| Waiting for the push to the concentrator | 7 | 6 | 6 | 5 | 11 |
| Waiting for the receipt | 1 | 1 | 1 | 1 | 0 |
| **Machines: user; kernel; disk wait; withheld; idle, %** | | | | | |
| Manager 3 | 47; 22; 1; 6; 25 | 32; 20; 1; 1; 46 | 32; 18; 1; 24; 25 | 32; 16; 1; 1; 51, which includes the stops | 39; 17; 1; 5; 37 |
| Concentrators, mean | 15; 44; 0; 6; 36 | 15; 46; 0; 3; 36 | 15; 46; 0; 3; 37 | 17; 45; 0; 4; 34 | the busiest is 2% idle |
| Agents, mean | 14; 25; 0; 7; 54 | 14; 25; 0; 6; 55 | 14; 25; 0; 6; 56 | 16; 25; 0; 5; 53 | the busiest is 29% idle |
| **Start of all tasks: half; 90%; all, s** | | | | | |
| Tasks assigned | 8.8; 16.3; 18.2 | 8.3; 13.6; 15.1 | 8.4; 14.5; 15.7 | 8.0; 13.4; 14.5 | 2.7; 5.9; 6.3 |
| Workers finished | 18.5; 19.7; 21.1 | 15.1; 15.8; 16.2 | 16.1; 16.9; 17.4 | 14.9; 15.8; 16.5 | 7.1; 7.8; 8.4 |
| **Why the last 1% were last** | They waited 153 ms for earlier blocks. | They waited 31 ms for earlier blocks, and 25 for their own. | They waited 271 ms for earlier blocks, and manager 3 lost a quarter of its CPU time. | They waited 1.2 s at their agents, for a lease or a secret. | They waited 78 ms for a block, 91 for its delivery and 74 for its certificate. |

## What each change gains by itself

[Execution](execution-at-100000-workers.md), [the heap](manager-collections.md), [the directory](directory-cost.md) and [the start of a fleet](starting-a-fleet.md) have their own entries.

| change | its own gain |
| --- | --- |
| Blocks grow from 3 to 11 ms with the load (633bf0a1) | A build with a fixed 12 ms had one run of each kind in the first cluster. Beside the starved manager, the p99 fell from 920 to 268 ms, and that manager's execution from about 82% of the time to 62%. Without starvation it was 194 against 186 ms. The second cluster's slower machines did not repeat 268. |
| A block is due two executions before its vote (28479fb9) | A faulty leader can hold a block 9 ms less at this load, which is calculated. It was not measured alone. |
| Heartbeats and their replies travel in batches 5 ms apart (9a3ba4c4) | A manager's writes to sockets took 2.1 s of a run instead of 5.6, in the profiles of two different managers and runs with synthetic workers. |
| Small messages are charged together (c4fb3eb5) | The charge was 3% of a manager's CPU time, and has left the top of the profile. |
| A scan prefetches workers and observations | 53 to 70 ms instead of 110 to 126 for 100,000 workers (`BenchmarkScanOfHealthyWorkers`, three alternating runs). |
| The sets of workers are copied once for each block (b6f71471) | Marking 16,384 workers down takes 66 ms instead of 186, and up 53 instead of 196, with 30 MB of garbage instead of 470 (`BenchmarkRegionFailsAndReturns`, one run each). In the cluster, the worst second of a region's eviction had 603 ms, against 1,048 in the last table. |

**Wrong guesses.** Priorities for the event loop looked necessary, but a trace of a starved manager showed it runnable for 7% of its time and running for 87%. The witness's mutex looked like a convoy, but the trunks woke
hardly more often than batches arrived. Writing the set of schedulable workers in place for a whole block would have been wrong, because the scheduler remembers sets by their addresses.

## Service networks at 100,000 workers

The first cluster gave a p99 of 475 ms, a setup of 43 s and 3.7% late endpoints in one run (seed 62002). On the second cluster's concentrators, both releases collapsed ([HALT-133](bugs/halt-133-saturated-concentrators.md)).

## What stands in the way

| target | obstacle | measurement |
| --- | --- | --- |
| 166 ms, and 300 beside a starved manager | Execution still takes 40% of one thread, and about half as much again for a second or two, every 10 to 12 s. That is the period of collections. A manager with half of its CPU time falls behind for that long. | In the first run, the median second had a p99 of 131 ms, and the three bad periods 196 to 248. Beside the starved manager, those figures are about 160 and 470. |
| | Sealing a block while the next one executes, and records without pointers, are the next steps. Neither was built. | They are an estimated 14% of the thread, and half of a collection. |
| 150 ms at 20,000 with networks; no late endpoint | The concentrators' machines are saturated, and each worker needs two updates a second. | The busiest is 2 to 9% idle, and the push takes 79 to 85 ms at p99. |
| 250 ms at 100,000 with networks | The same, and their overload spreads to the managers. | Heartbeats alone leave the concentrators' machines 36% idle. |
| 500 ms after a region's return | Not established. On one machine, the held commands of the returning clients arrive at once, beside the region's reads, while the returning manager replays for 15 s. | The blocks of those seconds had up to 3,000 task changes there. The cluster's run recorded no phases. |
| 13,000 commands/s | Probably the same collections, since the refusals come in single seconds. | 18 blocks a second, and the median second had a p99 of about 400 ms. |
| 150 ms at five times the fleet | Execution after each storm, and the faulty leader's term. | The slowest 1% waited up to 66 ms for a block, and up to 52 for earlier ones. |
