# Where the time goes

[A later table](slow-machines.md) follows the changes that this one led to.

## The questions for separate machines

The main job is a deploy, scale or drain that takes effect on the workers, beside a faulty manager. 32 cores cannot run it at full size, because 100,000 agents alone need about 90,
and [synthetic workers](large-fleet.md) send no packets and verify nothing. [The only run with real agents](hundred-thousand-agents.md) had half of the goal's rate, and no record of phases.

1. **In which phases do commands spend their time at 100,000 workers and 4,000 commands/s, and why are the slowest ones slow?**
2. At which rate does that cluster break, and does it recover from a restart of all managers and from a lost region? What do service networks, the CLI and the dashboard cost there?
3. What is the effect p99 at 20,000 workers with service networks? [Both earlier runs](ten-times-with-the-directory-replica.md) had a machine that lacked CPU time.
4. Why were some agents [still down](bugs/halt-80-dial-storm.md) 265 s after all had started at once?

The smallest cluster for these is that of the earlier run, with 272 cores. Question 3 needs 176 of them, and comes last so that the others can be released.

## The method

The cluster was held for 44 minutes, or 193 core-hours, and ran commit 877730ba. [The manual](../docs/internals/machines.md#100000-workers) describes the machines. This entry reports all its eleven runs.
The column of 2,000 workers is from one idle 32-vCPU AMD EPYC, with commit cf513204. Manager 2 is `slow` from second 2 of the load on, so the start of all tasks has no faulty manager.

`--phases` gives each command's [critical path](../docs/internals/lab.md#phases). A sampler read `/proc/stat`, `/proc/diskstats` and the TCP counters of each machine every second, and the managers logged their collections.

**The latency's limit** is the propagation delay. With manager 2 silent, every certificate needs north, east and west. East is the best leader: a command from the west reaches it in 25 ms, and the west commits
40 ms later. A worker in the south has the update after 17.5 ms more. That is 83 ms, and such pairs are more than 1% of the commands.

**The limit of the start of all tasks** is the CPU time that manager 1's machine used for it, divided by its 8 cores. It counts today's work, so it is no bound for another design. The bytes would take under 1 s at 10 Gbit/s.

## The table

Each size had three runs, and the table has the best and the worst by effect p99. It covers the commands that changed tasks, which are 92 to 96% of all. It omits refused ones, which only the worst run at 20,000 had (0.9%).

| | 2,000 workers, 400/s, worst | 20,000 with networks, 4,000/s, best | worst | 100,000, 4,000/s, best | worst |
| --- | --- | --- | --- | --- | --- |
| Seed | 54002 | 54173 | 54171 | 54101 | 54103 |
| Effect p99 of the three runs, ms | 102, 107, 106 | 2,673, 1,639, 171 | | 217, 246, 979 | |
| Goal; limit, ms | 110; 83 | 150; 83 | | 250; 83 | |
| **Phases: p50; p90; p99; last, ms** | | | | | |
| **Effect** | **77; 92; 107; 143** | **102; 134; 171; 499** | **153; 1,140; 2,446; 2,842** | **109; 139; 217; 440** | **172; 653; 982; 1,703** |
| Client to leader | 16; 26; 31; 36 | 16; 30; 35; 81 | 20; 32; 96; 634 | 18; 31; 80; 222 | 20; 35; 50; 125 |
| Wait for a block | 1; 3; 11; 68 | 4; 15; 51; 120 | 39; 61; 463; 717 | 10; 43; 60; 105 | 7; 37; 353; 672 |
| Block to voter | 25; 30; 31; 36 | 25; 30; 35; 67 | 15; 23; 71; 71 | 21; 31; 35; 78 | 28; 58; 351; 351 |
| Wait for execution | 0.1; 0.2; 0.6; 38 | 0.2; 3; 52; 85 | 0.2; 23; 105; 186 | 0.2; 1; 18; 50 | 15; 410; 628; 708 |
| Execution | 0.4; 0.7; 1; 11 | 4; 9; 21; 54 | 6; 21; 70; 70 | 4; 10; 26; 47 | 7; 30; 139; 326 |
| Certification | 31; 31; 33; 47 | 28; 33; 39; 84 | 11; 941; 2,282; 2,449 | 26; 32; 37; 67 | 32; 60; 244; 263 |
| To concentrator | none | 7; 21; 49; 121 | 14; 70; 166; 312 | 5; 12; 36; 139 | 7; 23; 59; 393 |
| To agent | 0.5; 18; 30; 40 | 14; 31; 40; 127 | 22; 42; 75; 226 | 11; 27; 40; 109 | 13; 30; 48; 207 |
| Verification, action | 0.3; 0.6; 36; 60 | 0.3; 0.6; 31; 343 | 0.3; 0.7; 98; 689 | 0.3; 0.5; 18; 125 | 0.3; 2; 92; 720 |
| Wait for the receipt | 0.0; 6; 20; 31 | 0.0; 0.0; 16; 56 | 0.0; 18; 152; 610 | 0.0; 9; 49; 251 | 0.0; 4; 21; 63 |
| **Shares of the mean effect, %** | | | | | |
| Sending: propagation | 89 | 64 | 15 | 55 | 23 |
| Sending: the rest of those four phases, with tunnels, signatures and late votes | 4 | 11 | 56 | 12 | 17 |
| Computing: execution, verification and action | 2 | 6 | 4 | 5 | 7 |
| Waiting for the leader's next block | 2 | 7 | 14 | 18 | 8 |
| Waiting for the execution of earlier blocks | 0 | 2 | 2 | 1 | 41 |
| Waiting for the push to the concentrator | | 10 | 8 | 6 | 4 |
| Waiting for the receipt | 2 | 1 | 2 | 3 | 0 |
| Disk, as part of the certification: a manager's mean flush, ms | not measured | 0.2 to 0.7 | 0.3 to 3.2 | 0.4 to 0.6 | 0.4 to 1.6 |
| **Machines under that load: user; kernel; disk wait; withheld by the host; idle, %** | not measured | | | | |
| The honest manager that lost most | | 37; 16; 1; 9; 37 | 23; 11; 0; 54; 12 | 36; 19; 1; 16; 28 | 31; 17; 1; 34; 17 |
| Concentrators, mean | | 34; 37; 0; 12; 17 | 29; 34; 0; 16; 20 | 13; 41; 0; 10; 36 | 13; 41; 0; 8; 37 |
| Agents, mean | | 24; 20; 0; 10; 46 | 22; 19; 0; 11; 48 | 12; 23; 0; 16; 50 | 11; 23; 0; 16; 51 |
| **Start of all tasks: half; 90%; all, s** | 30,000 tasks | 300,000 | | 1,000,000 | |
| Tasks assigned | 0.29; 0.61; 0.63 | 2.6; 5.5; 6.0 | 3.4; 6.6; 8.1 | 9.5; 18.3; 20.5 | 9.5; 15.5; 18.0 |
| Workers finished | 0.77; 0.81; 0.86 | 6.5; 7.1; 7.4 | 8.6; 9.4; 9.7 | 20.7; 22.0; 27.0 | 17.8; 19.0; 25.4 |
| All are reported running; limit, s | 0.94; not measured | 7.6; 3.4 | 11.4; 4.1 | 27.2; 14.6 | 26.1; 13.4 |
| Manager 1 until 90% of the workers had finished, as above, % | | | | 44; 13; 0; 3; 39 | 44; 12; 0; 2; 42 |
| Violations | none | 2,317 late endpoints | 19,292 late endpoints, P5 latency | none | 81 tasks moved in the start |

The second run at 20,000 had 15,477 late endpoints, and the second at 100,000 moved one task. No run had a violation of P1 to P4. The kernel's share is mostly packets, and includes the test network's tunnels.

## Why the last were last

| run | the slowest 1% of the commands | cause |
| --- | --- | --- |
| 2,000 | They waited 14 to 25 ms for a block, and 6 to 19 ms for verification and action, where the mean is 2 and 1. | Waiting for others. These runs kept no paths that would say for whom. |
| 100,000, first | 94% lost their time on the way to the leader, or waiting for the receipt. The clients in the south had a p99 of 290 ms, and the others at most 171. | A slower machine: the host withheld 52% of the CPU time of those clients. |
| 100,000, second | 65% waited for earlier blocks at manager 3, around second 2. 23% waited for a block in seconds 11 and 12, until the faulty leader was deposed. | The fault: manager 3 was behind when its vote became necessary. |
| 100,000, third | 88% are from seconds 16 and 17, when manager 0 led during a collection of 1.2 s, and was deposed. | Slower machines: managers 0 and 3 each lost a third of their CPU time, and up to 64% in one second. |
| 20,000, first and second | All waited for manager 3, which was over a second behind. | A slower machine: it lost 54 and 30%. |
| 20,000, third | 33% waited for a block, 27% for the push, and 16% for a voter in a collection. | No single cause. |
| Start of all tasks, 100,000 | In all three runs, the last 100 workers were on one machine. | A slower machine: it lost 51 to 56%, and retransmitted 15% of its segments. Its workers lost their connections, and some were taken to be down, which moved their tasks. |

Those moves follow the rule for silent workers, although the checker knows of no fault. The worker of the second run's only move had no lease, and failed to reach its concentrators, for at least 14 s.

**A wrong guess.** Collections looked like the cause of the tail, since each honest manager has one of about 0.6 s every 5 s. In the first two runs at 100,000, 44 and 13% of the slowest commands overlapped one,
and so did 51 and 42% of all intervals of their length. A collection hurts only on a manager that lacks CPU time.

**A mistake in the measurement.** The first version took the last honest manager for the voter, and gave a negative certification in one run. The faulty manager votes again once a peer stops voting, so a block can commit before an honest manager has executed it.

## Pushing the cluster of 100,000

Each of these is one run. The first raised the rate every 10 s, beside the faulty manager (seed 54120). No promise was violated, and the honest managers lost at most 9% of their CPU time.

| commands/s | 2,000 | 4,000 | 6,000 | 8,000 | 10,000 | 13,000 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Effect p50 of the median second, ms | 89 | 104 | 104 | 130 | 127 | 248 |
| Effect p99 of the median second | 139 | 168 | 185 | 279 | 234 | 509 |
| Effect p99 of the worst second | 229 | 346 | 465 | 435 | 710 | refused |

**It breaks between 10,000 and 13,000 commands/s,** where it refused 3,376 of 129,908 commands as overloaded. Steps of 10 s do not show that it sustains the lower rates. The commands for one service in one block share their changes, so the task changes grew less than the rate.

| run, at 4,000 commands/s | result | goal |
| --- | --- | --- |
| All managers are killed, and started 3 s later (seed 54134) | They were ready after 7.0 s, and had all workers after 11.8 s. The effect p99 was below 350 ms from 14 s on. No task moved, and there was no violation. | 10 s; 30 s |
| The west is cut off for 35 s (54144) | The others' worst second had a p99 of 1,048 ms at the eviction of 259,000 tasks. After the return, the p99 of all clients was above 1 s in 10 of 11 seconds, and at most **1,864 ms**. All workers were up within 13 s. The returning manager needed 15 s and 4,706 MiB. There was no violation. | 1 s |
| Service networks, beside the faulty manager (54150) | The effect was 222 ms at p50 and **1,169** at p99. The start of all tasks took **69 s**, and moved 170 tasks. Endpoints took 1.7 s at p50 and 5.4 s at p99, and **40% were late**. An honest manager needed up to 4,233 MiB. | 250 ms; 30 s; none late; 4,096 MiB |

The first two had no Byzantine manager. The last one used no containers, so its agents followed no routes. Its concentrators' machines were 10% idle, and each sent 42 MB/s.

From the west, on the idle cluster with 48,553 services, `quorate status` took 0.32 to 0.35 s, `node ls` 1.7 to 1.9 s and `service ls` 1.0 s. A new dashboard process delivered the overview's data in 0.33 to 0.36 s,
the workers' in 1.5 to 1.6 s and the services' in 0.9 to 1.0 s. Each was timed three times. The machines had no browser, so the drawing is not included.

## All agents start at once

In one run with the faulty manager active from the start (seed 54160), three managers had all 100,000 workers after about 50 to 105 s. **The fourth had 1,567 for over a minute, and 41,252 after 280 s.** Every worker without it stayed down, because
the faulty manager confirms no lease.

That manager's host withheld half of its CPU time as the dials began. Its tunnel then stayed full for good, although the CPU time returned: it received 106,000 packets a second, and for 45 s completed almost no TCP connection. The kernel sent 15.5 million
SYN cookies. A worker whose TCP connection timed out took the manager to be unreachable, and went back to a backoff of 1 s, so the backoff of [HALT-80](bugs/halt-80-dial-storm.md) ended when it was most needed. Such workers
also asked the other managers to forward their connections, which gave two of those 3,000 to 7,000 handshakes a second.

### The question for a second cluster

A timeout now keeps the backoff of an earlier dropped handshake. **Does that end the collapse, and what does the longer backoff cost a start without one?** It needs the packet limit of a real link and 400,000 dials, so the cluster is the same,
without three machines of clients: 260 cores, for three alternating pairs of starts.

**It helps, but does not end the collapse.** That cluster was held for 25 minutes, or 106 core-hours. The build was 6c865270 with and without the change, each start had 200 s, and none finished.

| after 180 s | without the change | with it |
| --- | --- | --- |
| Connections at the three honest managers, of 300,000 | 13,924, 20,262, 108,001 | 293,190, 95,173, 127,518 |
| Workers that are up | 651, 261, 622 | 92,755, 1,128, 1,097 |
| SYN cookies of those managers, in millions, at the end | 25, 29, 26 | 8, 27, 24 |
| CPU time that the host withheld from the worst of them in the first minute, % | 45, 47, 35 | 56, 50, 42 |

The change was kept, because it was ahead in each pair. The fourth manager lost at most 2% in five of the starts, and then had 98% of its workers after 40 s with either build. So a manager with all its CPU time escapes the collapse.

The cookies show that most workers still dialed at the full rate. The probable reason is that a link this full lets few connections through, so most workers see only timeouts, and never the dropped handshake that starts their backoff.
Backing off after any timeout would reach them, but would delay by up to 40 s every agent that starts during a partition. That was not tried.

## What stands in the way

| goal | obstacle | measurement |
| --- | --- | --- |
| Twice the limit at 100,000, which is 166 ms at p99 | Beside a silent manager, every commit waits for the slowest of the other three, and each executes blocks on one thread. A manager that loses a third of its CPU time falls behind. | The wait for execution is 1% of the mean effect when no manager loses more than 16%, and 41% when two lose a third. Execution takes 40% of one thread at 4,000 commands/s. |
| The same, on machines that get their CPU time | The faulty leader's term, and the push. | In the best run, a command waits 20 ms for a block on average, against 2 ms at 2,000 workers, and 7 ms for the push. |
| 150 ms at 20,000 with networks | The same push, and the execution. | The best run has 171 ms. The push takes 49 ms at p99, and the execution 21. |
| Endpoints within the stop delay ([NET-43](bugs/net-43-directory-rate.md)) | Every worker polls twice a second, and its concentrator builds a proof for it alone. | In the best run at 20,000, 99% of the late endpoints were removed in the first 4 s, and they are spread evenly over the machines. The concentrators' machines were then 10% idle, and sent 62 MB/s each, against 40 on average. |
| The same at 100,000 | The manager also lists the networks of each polling worker again. | That is 16% of its CPU time (`completeReader`), and all service to the replicas 20%. |
| All agents connect within 120 s ([HALT-80](bugs/halt-80-dial-storm.md)) | Every first connection goes to the manager itself, and a worker cannot tell a full link from a lost one. The concentrators' addresses belong in the join token and on the worker's disk. | A manager whose link has collapsed sends 35,000 to 50,000 SYN cookies a second. |
| Twice the limit for the start of all tasks | It is met, at 1.9 times. Serial execution prevents more. | The executing thread ran for 19.5 s, enrolment included, and the last task was assigned after 20.5 s, while the machine was 39% idle. |
