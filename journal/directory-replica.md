# The directory in the concentrators

[The manual](../docs/internals/concentrators.md#the-replica-of-the-directory) has the mechanism.

## Problem

At ten times the fleet, nine of ten polls waited for the manager's rate, and endpoints arrived after the stop delay ([NET-43](bugs/net-43-directory-rate.md)). No figure of the lab showed it,
so a change that starved the directory looked like a gain in latency. The lab now reports `endpoint_ms`, and a delay above 2 s is a violation.

## The roofline

A worker must learn of a removal within 2 s although one manager is silent, and silence means "no change". That takes two polls a second. Each already goes to one manager, and has no proof for an unchanged
network. The changed endpoints are a small part of its 5.4 KB: 3.4 KB are the paths to about eight networks, at 32 bytes for each of 11 levels. A real agent spends 0.1% of a core, so the cost that matters is the sender's:
50,000 polls and 270 MB/s for each manager at 100,000 workers. No certified format removes that, so it must be spread over machines.

## Options

| option | gain | verdict |
| --- | --- | --- |
| **A replica in each concentrator** | The manager's cost no longer depends on the proofs. | Built. |
| One path for all proofs of an update | 19% of the bytes (counted offline) | A second proof format, and the same bottleneck. |
| One full poll every 0.9 s, and a check at a second manager that responds only to changes older than 0.3 s | 44% of the responses, but only about 22% of the bytes, because each response has more changes (calculated) | It doubles the median delay, and needs a history of roots. |
| Uncertified content from one manager, and a matching digest from a second | No paths or signatures: about a quarter of the bytes remain (calculated) | Two managers could then redirect all traffic, which today takes three signatures. |
| Reusing a verified certificate | None | A poll rarely has the block of an earlier message. |
| Ordering the queries without maps | `CreateRequest` took 16 to 20 µs instead of 29 to 41, about 2% of a lab agent | Tried, and not kept. |

In a profile of 2,000 lab agents, the poller has 39% of the CPU time: 16% proofs, 8% signatures and 12% requests. No single change removes much of it, so the lab still needs about 2.3 cores for 1,000 agents with networks.

## Decisions inside the replica

**The concentrator asks, and the polls wait for the response.** The earlier design pushed the changes every 100 ms, and passed a poll for a new network to the manager, because the copy could be older than the worker's assignment. At the peak workload that would be
up to a fifth of the polls (estimated). With rounds, a response is always newer than its poll, the manager keeps only one root for each concentrator, and a slow concentrator slows its own rounds. A poll waits for up to 50 ms.

**The diff lists leaves, not nodes.** The concentrator recomputes the branches and their hashes, and so checks the root without trusting the diff. Its nodes have the height of their round. A subtree that changes and changes back between two rounds
keeps its old height, so a worker that has seen the state between them gets an unknown reference, and asks again at once.

`BenchmarkReplicaRound` has one round of 200 commands, spread evenly over the services, which is the worst case for the diff. These are single runs on a busy AMD EPYC:

| endpoints | diff | the manager | the concentrator | first copy |
| ---: | ---: | ---: | ---: | --- |
| 300,000 | 30 KB | 3.8 ms | 12 ms | 4.9 MB in 0.7 s |
| 990,000 | 31 KB | 4.0 ms | 13 ms | 16 MB in 2.5 s |

At 20 rounds a second, a concentrator thus costs its manager 0.08 core and 0.6 MB/s, besides the workers' networks. With eight of them, for 100,000 workers, that is 0.64 core (extrapolated). They could share one diff if their rounds were aligned, which
would make a poll wait twice as long.

## Managers without concentrators

The allowance of NET-43 returned only after 32 or 256 s if probes were late twice, whatever the link could carry. These are single runs with 600 workers on links of 15 Mbit/s, which cannot carry their directory, on a very busy machine (seed 4302):

| rule | directory, MB/s | endpoint p99, s | effect p99, s |
| --- | ---: | ---: | ---: |
| The allowance alone | 0.45 | 10.0 | 0.42 |
| Also half of the pacer's window (commit `41d0cb65`) | 1.06 | 2.3 | 3.8 |
| **Also a window that keeps the queue empty** | 0.65 | 6.2 | 0.43 |

**The wrong guess** was that the pacer's window would do. It shrinks only at a delay of 200 ms, which a lasting load then keeps in the link's queue. Commits paused for 1.9 s, and four of seven views were skipped. The new window looks at the
fastest echo of each step, so slow workers do not count as congestion either.

On links of 30 Mbit/s, which can carry it, the window matters more. These runs alternated on the same busy machine, with seeds 4321 to 4323:

| | the allowance alone | with the window |
| --- | --- | --- |
| Endpoint p99, s | 4.9, 4.5, 1.1 | 1.3, 1.2, 0.7 |
| Violations | 48,635; 44,268; 0 | 72; 0; 0 |
| Effect p99, s | 0.73, 0.61, 0.25 | 0.74, 0.50, **1.09** |

Two repetitions of the last seed with the window gave an effect p99 of 0.21 and 1.12 s, the latter with 54 violations of up to 2.5 s. In the first of its runs, the setup had overflowed the link's queue, and a leader
was replaced in the first second. Whether the window makes that more likely has not been separated from the machine's noise.

## Four times the fleet

These runs alternated on an idle AMD EPYC machine of 32 cores, with seeds 4311 to 4313. Manager 2 withholds the directory. "Before" is commit `f7f55958` with the replica disabled, and "after" is `c06d15ec`.

```sh
quorate-lab generate a.jsonl.gz --seed 4311 --duration 10s --multiple 4 --services-per-network 5 --fault byzantine:manager:2:slow@1s
quorate-lab run a.jsonl.gz --no-pin --concentrators 1
```

| | before | after |
| --- | --- | --- |
| Endpoint p99, ms | 16,919; 3,667; 3,310 | 1,058; 1,067; 1,054 |
| Endpoint maximum, ms | 19,106; 5,901; 6,174 | 1,249; 1,295; 1,368 |
| Violations | 117,091; 26,794; 30,855 | 0; 0; 0 |
| A manager's polls that wait, a second | 3,940; 3,113; 3,603 | 0; 0; 0 |
| Its directory output, MB/s | 4.2; 17.7; 13.7 | 0.55; 0.53; 0.54 |
| Its cores | 1.84; 1.77; 1.78 | 1.31; 1.35; 1.29 |
| The cores of four concentrators | 3.8; 4.1; 4.1 | 4.9; 4.8; 4.8 |
| Effect p99, ms | 264; 285; 253 | 213; 204; 220 |
| The same without concentrators | 914; 217; 215 | 210; 323; 169 |

Without concentrators, no poll waited in either version, and neither had a violation. **Without networks, the effect p99 is 117 or 118 ms, so that goal is not shown.** The processes used 27 of the 32 cores with networks, 16 of them for the agents, so the
difference may be the machine's. Ten times the fleet needs separate machines.
