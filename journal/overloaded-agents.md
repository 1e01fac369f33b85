# The directory on agents that lack CPU time

## Problem

[On separate machines](ten-times-with-the-directory-replica.md), the setup took 53 to 84 s with networks and 6 s without, and endpoints were tens of seconds late. One machine with 1,633 agents had lost two thirds of its CPU time to its host.

**The setup waits for the slowest machine.** In the run of 53 s, the managers were busy for about 20 s, while their hosts withheld up to half of their time. They and the sampled healthy agents were then mostly idle for 30 s. One machine
reproduces it: with 1,250 agents confined to part of one core, the setup took 54 s, 2,301 tasks moved, and the effect p99 was 21 s. Without networks those figures were 16 s, none and 1.0 s.

The cause is that polls come from a timer, whatever the load, and are 45 to 50% of a lab agent's CPU time. In the lab, all agents of a machine share one run queue, so heartbeats and assignments wait behind the others' proofs. Beyond a
delay of a few seconds, the agents also replace their connections, and TLS handshakes then take a third of the time. A real agent needs about 0.2% of a core, and has a machine of its own.

**Wrong guesses.** An agent does not fetch from four managers: each poll goes to one. The concentrators' system time is not the directory's either: it was 25% of their machine with heartbeats alone, and 28 to 34% under load with or without networks.
Two polls a second are the least that bound the delay beside a silent manager, so the number of packets has not changed.

## Changes

| change | its own gain |
| --- | --- |
| The verifier reuses the memory of the paths | `BenchmarkPoll/worker`: 10 KB in 107 allocations, instead of 30 KB in 289 |
| A request is built without maps | `BenchmarkPoll` of package `discovery`: 4.2 KB in 11 allocations, instead of 7.6 KB in 67 |
| A poll first applies the responses that wait, so that it does not fetch their changes again | Not measured alone |
| Polls back off while three managers' heartbeat replies are late | Removed again: see below |

The first three together save only about 4% of the agents' CPU time: 2,000 agents used 3.62 to 3.79 cores instead of 3.77 to 4.62.

The backoff uses only replies that have arrived. Counting missing ones would react sooner, but would also stop the polls after a pause of the commits, just when tasks are removed again.

## Measurements

The runs have 2,000 workers, one concentrator for each manager, and no faulty manager, on an idle AMD EPYC machine (seeds 4341 to 4343). From the setup on, `taskset` confines the agents of one region to one core, and the other processes have nine.

| 1,000 agents on one core | setup, s | effect p99, s | endpoint p99, s |
| --- | --- | --- | --- |
| No networks | 2.4, 2.3, 2.2 | 0.10, 0.09, 0.09 | |
| Before | 23.4, 10.8, 7.5 | 0.99, 1.12, 1.98 | 1.4, 1.5, 1.9 |
| Less allocation, no backoff | 11.5, 11.1, 10.1 | 1.81, 2.33, 1.17 | 2.1, 2.5, 1.6 |
| Backoff from 0.5 s (`2fd681c3`) | 6.0, 9.0, 6.5 | 1.12, 0.77, 0.96 | 1.7, 1.6, 1.6 |

Every run with networks had late endpoints, and the first one before the change also moved eight tasks. **The threshold of 0.5 s was too low.** Without the confinement, the longest delay of an endpoint rose from 0.8 to 1.4 s to 1.5 to 1.9 s,
probably because the setup had triggered the backoff. The second version began at 0.8 s, where the stop delay is missed beside a faulty manager in any case. These runs have seeds 4351 to 4353:

| | no backoff | backoff from 0.8 s (`667c05d7`) |
| --- | --- | --- |
| 1,400 agents on one core: setup, s | 23.6, 16.5, 13.5 | 19.2, 8.4, 9.7 |
| Effect p99, s | 2.0, 1.5, 1.3 | 1.5, 1.3, 1.6 |
| Late endpoints | 9,291; 1,984; 1,251 | 5,589; 3,268; 5,048 |
| Without the confinement: the longest delay of an endpoint, s | 0.85, 0.71, 0.78 | 1.21, 1.01, **1.83** |

**The backoff was removed.** It shortens the setup, but pays with later endpoints on machines that were overloaded only briefly. No worker was evicted in these runs with or without it, and in the one run that
did evict (1,250 agents on part of a core), the first version did not prevent that: 2,028 tasks moved. The evidence arrives with the heartbeats, every 2 s, which is too late. A lab machine needs about 2 cores for 1,000 agents with networks.

## What networks cost on a machine that is not saturated

With 1,000 workers, 200 commands/s, a manager that withholds the directory, and nine cores, the effect p99 was 115, 118 and 115 ms with networks (`667c05d7`), and 109, 106 and 101 ms without. The endpoint p99 was 1.05 s, and the maximum 1.2 s.
