# 100,000 workers on one machine

**Problem.** A lab agent needs 0.4 to 0.8 MB and 0.4 core for each 1,000, so only about 40 machines could test the managers at 100,000 workers.

## Synthetic workers

| option | result |
| --- | --- |
| Real agents on in-memory connections | Not built: each would still have its goroutines, and verify three signatures for each update. |
| A trunk that passes through the lab's delay | Not built: a lost region would end the trunk, and the manager would report that it is degraded. Real concentrators stay. |
| **Workers as timers and records, with the delay inside their process** | Chosen. 98,000 need 2.9 to 3.7 cores at 2,000 commands/s, and 2,000 agents need 1. |

A manager refers agents to every concentrator that it lists. A synthetic fleet's entry therefore has the address of a real concentrator, and the product needed no change.
The synthetic worker has its own lease rule, because `guard` would need a way to skip signatures, which no product code should have.

## Measurements

**All figures are synthetic.** The runs had 100,000 workers of which 2,000 were agents, a million tasks, 2,000 commands/s, 1,000 reads/s and the reference network, without service networks or a
Byzantine manager. Each manager had 6 of the 32 AMD EPYC vCPUs. All four were killed at second 10 of 32, and started 2 s later. The commits alternated, with seed 50111.
The second has the fixes of [HALT-64](bugs/halt-64-goroutine-for-each-read.md) and [HALT-65](bugs/halt-65-window-floor.md), which were not timed apart, and unrelated features.

| measure | 9edc033f | 79d1d0ee | goal |
| --- | --- | --- | ---: |
| Enrolment, s | 29, 25, 24 | 22, 23, 26 | |
| All workers connected and up, s | 25, 14, 15 | 13, 16, 21 | 120 |
| Starting all tasks, s | 22.1, 26.8, 20.8 | 19.4, 18.3, **32.3** | 30 |
| The last manager is ready after the restart, s | 8.5, **10.5**, **10.1** | 9.6, 8.1, lost | 10 |
| All synthetic workers hold leases again, s | 20.5, 21.3, 24.1 | 13.5, 12.0, lost | 30 |
| Effect p99, without the outage and the 5 s after it, ms | 6,073, 5,519, 7,816 | 187, 177, lost | 250 at 4,000/s |
| Peak memory of a manager, MiB | 3,710, 3,464, 3,209 | 2,840, 2,761, lost | 4,096 |
| Cores of a manager | 3.0 to 3.6 | 3.1 to 3.5 | |

The five runs with a report had no violation, so no task moved. The last run converged, and the benchmark's time limit then ended its checker. The vCPUs waited for the host
for 1,070 s in that run, and for 184 to 525 s in the others. 4,000 commands/s and a slow manager were not run.

A region of 6,250 of 25,000 workers was cut off for 25 s, with its manager, at 300 commands/s (`scripts/measure-large-fleet region`). All processes together got 4 cores of a busy machine.
There was no violation, the others' effect p99 was at most 914 ms in any second, and the region had its leases 3.9 s after its return.

## Costs that grow with the fleet

These are shares of a manager's CPU time, from profiles on that busy machine.

| situation | costs |
| --- | --- |
| 100,000 workers that only send heartbeats | The trunks' messages 43%, in which the charge to `worker_time` takes 10% and `RecordHeartbeat` 8%. `ScanWorkers` 17%, over half of it in `findNewCondition`. |
| Enrolling 25,000 and starting 250,000 tasks | The trunks' messages 24%, execution 18%, snapshots 9%, reads and pushes 8%, collections 6%. |

The scan and the charge are each about 0.06 core at 100,000 workers, of 3.3 under load, and were left alone.

**Conditions.** A manager reported at most 128 worker conditions for each scan, and scans a large fleet every 700 ms. A condition of all 100,000 workers, such as a tunnel or the key of a
volume store, would have taken 9 minutes. A scan now collects 2,048, and each report takes the next ones once the earlier ones have committed. When 20,000 synthetic workers stated a new capacity, the cluster
applied 175, 186 and 163 a second before, and 618, 594 and 804 after, in alternating runs. The interval of reports now limits that, so 100,000 still need almost 3 minutes.

**Enrolment.** The lab sent one command at a time, which took 22 to 29 s above. It now has 16 outstanding, and enrols 20,000 workers in 2 to 5 s on the busy machine.

## All workers dial at once

A worker redialed within 1 s, whatever the failure. A manager computes about 3,400 handshakes a second and queues 16,384, so the rest of 100,000 workers would make 110,000 dials a second.
A worker whose handshake is dropped now backs off up to 6 s, which gives about 19,000. Both figures are calculated. A refused or timed-out dial keeps the 1 s, because a restarted
manager needs its workers within the heartbeat timeout.

**A wrong guess.** A slow server evicts the connection that has waited longest, which is also the next to get its turn. That looked like a livelock. In virtual time, with 100 to 300 slots and 20 to 100
handshakes a second, the server completed 76 to 85% of what it could. Renewing a connection's slot at its turn, and shortening the queue, gave 92 to 96%. The renewal was not kept, because it doubles how long one
host can hold a slot. The real collapse was on concentrators, whose queue outlasted a worker's timeout ([HALT-66](bugs/halt-66-handshakes-for-absent-dialers.md)).

## Violations under overload

Two runs at five times the fleet had [five](endpoint-distribution.md) and [twelve](bulk-work-at-level-5.md) violations whose text was lost. Their workloads were run again with 400 to 3,000 workers and too few processors.

| overload | runs | violations |
| --- | ---: | --- |
| Everything on 3 or 4 shared cores, effect p50 of 2 to 4 s | 3 | None. |
| All agents on one core for 40 s, effect p50 of 34 s | 1 | None. |
| Receipts take 28 s or more | 2 | P5 command latency and P5 commit gap. Both runs converged. |
| 3,000 workers and everything else on 2 shared cores | 1 | The workers did not connect in 5 minutes: a process failure, and no final state. |
| The process of 5% of the agents is stopped for 29 s, unknown to the checker | 1 | P6 move without cause: those workers were down, and their tasks were replaced. The run converged. |

No run had a wrong answer, or a violation that its overload did not explain. The checker spells out ten violations of a rule, and a run without a final state has two more. That would give twelve
and no convergence, but it is an inference.
