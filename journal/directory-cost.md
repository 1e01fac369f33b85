# The cost of the directory

[The manual](../docs/internals/concentrators.md#the-replica-of-the-directory) has the mechanism.

## Problem

[At 100,000 workers](where-the-time-goes.md), service networks raised the effect p99 to 1,169 ms, and 40% of the endpoints were late. The concentrators' machines were 10% idle, and a manager spent 16% of its CPU time on listing the networks of polling workers.

## The least that the changes need

Every task of the lab's workload consumes the busiest service, so each worker has a change in every interval of 0.5 s. It therefore needs two updates a second, however they are requested, each with three signatures.

| for each worker and second | least | release 0.5.0 | now |
| --- | --- | --- | --- |
| Messages besides the four of heartbeats and their replies | 0 | 4, and their acknowledgments | 0, unless a poll waits for a round |
| The agent's signatures | 0.2 ms | the same | the same |
| The manager's work | the changes, once | the changes for each concentrator, and two lists of networks | the changes, once unless a concentrator misses a round |
| Bytes | the changed leaves, their paths and two certificates | 3 to 7 KB | the same |

Signatures alone thus take 20 cores for 100,000 agents.

## Options

| option | verdict |
| --- | --- |
| A standing subscription at one manager | Not built. Silence means "no change", so the worker would still have to ask a second manager twice a second, or get proofs of all its unchanged networks too. A push and its acknowledgment are also two packets. |
| Subscriptions at all four, which push in turn | Not built. A manager does not know what the others have sent, so each change would travel four times. |
| **Polls in the heartbeats' messages** | Built. Four heartbeats in 2 s are the polls' rate and rotation, so the argument against a faulty manager stays as it was. |
| One proof of a network for all its subscribers | Not built. A small network has a few subscribers at each of 32 concentrators, who rarely poll in the same round. The busiest service's nodes are in the cache already. |
| A cache of the workers' networks that expires | Not built. A worker could read a network after its last task there has gone. |
| **The changes of the workers' networks in each round** | Built, from a comparison of two versions of the table of workers. |
| Verifying the three signatures as a batch | No gain: 30 to 33 µs each instead of 31 to 32 (`BenchmarkVerify`). |

## What each change gains

The local runs shared a machine of 32 cores with a load average of 100 to 200. They give counts, and no latency.

| change | its own gain |
| --- | --- |
| Polls and updates travel with heartbeats (`81c428b5`) | With 2,000 workers and 80 commands/s for 15 s (seed 7002, manager 2 `slow`), all processes together sent 406,000, 413,000 and 418,000 TCP segments instead of 572,000, 564,000 and 540,000. That includes consensus. |
| Changes of networks instead of lists (the same commit) | `completeReader` has 0.2% of an honest manager's profile at 100,000 workers instead of 16%, and all service to the replicas 7% instead of 20%. |
| Requests in advance, and only a concentrator's own workers in its changes (`e4cb24bf`) | Not measured alone. Before, about 60% of the polls waited for a round, and nine tenths of the encoding was for one concentrator alone. |
| A set of the current scopes (the same commit) | Finding the outdated queries took 1.05 times as long as building their proofs, and now takes 0.81 times. These are profiles of two different runs. |
| No fair order for a small request (the same commit); the lab caches its selections (`c388445a`) | The two had 2% and 7% of a fleet's profile at 100,000 workers. Not measured afterwards. |
| A diff overwrites the branches that it has created (`7791365b`) | `BenchmarkReplicaRound` allocates 3.0 MB instead of 3.8 for both ends. Its time did not change beyond the noise. |

With the first two, one run of 100,000 real agents on separate machines had an effect p99 of 475 ms, a setup of 43 s, an endpoint p99 of 2.5 s and 3.7% late endpoints. That build also had other changes. Its median endpoint took 859 ms,
where a silent manager explains 330. Slow rounds are a part of the rest, and we have not shown that they are all of it.

**A response is no longer newer than its poll.** It may come from a copy that arrived up to 100 ms earlier. A second reader (a model) judged that a cost of speed, which replaces no fix: the lease rests on heartbeats and reads, and a worker
accepts no height below one that it has verified. The concentrator's tests of polls passed without that bound, and without the bound on the height. `TestPollWaitsForARoundUnlessTheCopyIsRecentAndHasItsHeight` fails without either.

## A collapse

The next run had slower machines, whose concentrators were 37% idle with heartbeats alone. From the first second of the setup they were 0 to 4% idle, and the network dropped packets. Workers lost their connections and leases, and the run did not converge.

**The wrong guess** was that half of the processors would bound the builders. Two concentrators shared a machine with its kernel's packet processing, and slow rounds had been the only backpressure. Besides, the
first poll on each stream travelled alone, and all polls went to the managers for up to a second, until the replicas noticed that a directory existed.

Commit `4375c349` changes those three. Its budget counts bytes, because the elapsed time of a preempted builder would throttle a small fleet. It follows `/proc/stat`, because we had no measurement from which to choose a threshold for
the scheduler's delay. It drops polls instead of queueing them, since a late update needs packets of its own, and the worker has asked the next manager by then. `TestUpdatesLeaveTheMachineIdleTimeAndUseTheRest` checks it against a model of a machine.

**That did not end the collapse.** In the next run, the builders had 2% of a concentrator's profile of the setup instead of 11%, but the machines were still only 4% idle, and workers lost their leases. Handshakes had 34% of that profile, collections 11% and the diffs 8%.

**The budget was then removed,** with its test, and the other two changes stayed. At 20,000 workers it had made 18 and 21% of the endpoints late, against 0.06% without it. [The table](slow-machines.md) has those runs.

## Agents that lack CPU time

[HALT-129](bugs/halt-129-polls-never-back-off.md) has the cause. In these alternating runs, signals limit one process with 500 of 650 agents to 0.35 core for the 20 s of the load (seed 7004, 130 commands/s, one concentrator for each manager).

| | without slots (`81c428b5`) | with slots (`c388445a`) |
| --- | --- | --- |
| Tasks that moved without cause | 102, 136, 0 | 0, 0, 0 |
| Effect p99, s | 19.1, 15.9, 5.7 | 0.66, 0.84, 1.5 |
| Endpoint p99, s | 19.1, 16.2, 4.6 | 2.0, 3.3, 2.7 |

With 0.2 core, both lost their leases (one run each). 444 tasks moved without the slots, and none with them.

## What stands in the way

- An agent spends a fifth of its CPU time on the signatures of the directory, and an eighth on proofs. Only fewer updates would lower the first, and they would delay endpoints.
- Each concentrator applies every change of the fleet, which took 9 s of CPU time in that collapsed setup of a million tasks. No budget covers that.
- Workers that are connected to a manager itself send their polls and heartbeats separately. In the first run above, their polls took 6% of a manager's CPU time.
