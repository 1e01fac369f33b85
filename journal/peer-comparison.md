# Comparing with SwarmKit, CometBFT and etcd

## Problem

A comparison is easy to win by accident: an untuned peer, a slow client path, or a latency that ignores queueing. `bench/`
runs all systems on the same cores and disk, and where a definition cannot be the same, it should favor the peer.

All figures here are single runs on a shared 32-core machine with a load average of 20 to 140 from other work. They show the
direction of a choice and are not published figures.

## SwarmKit's effect latency

A task's start carries the service's spec version, but a stop carries nothing that names its command, and the orchestrator
merges updates that arrive together. Matching by version therefore covers only half of a scale trace. The benchmark counts
each service's running tasks at the executors instead. A command has taken effect when the count equals its target or that of a
later command already sent. This is a lower bound, loosest for hot services, whose count oscillates around one value.

In the first full-size run, 1 of 6,000 commands never reached its count. The agent's source shows a possible cause in our
executor: the agent calls `Remove` without waiting for a `Start` in progress, and a start after that was counted as running
forever. The executor now ignores such a start. That this was the cause is not confirmed, so the benchmark logs the agents' and the
leader's counts for the services that are behind at the timeout.

## Tuning SwarmKit

200 workers, 3,000 tasks, 400 scale commands/s:

| requests in flight | `GOGC` | duration | ack p50 / p99 | effect p50 / p99 | largest manager |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 100 | 4 s | 6.7 / 12.6 s | 7.1 / 12.8 s | 169 MiB |
| 8 | 100 | 4 s | 0.08 / 2.9 s | 0.71 / 7.3 s | 179 MiB |
| 8 | 100 | 8 s | 0.017 / 0.62 s | 0.18 / 8.9 s | 177 MiB |
| 64 | 100 | 8 s | 0.031 / 3.0 s | 0.38 / 10.5 s | 170 MiB |
| 8 | 400 | 8 s | 0.015 / 0.55 s | 0.16 / 8.2 s | 361 MiB |

The first two rows are from a busier period than the others. We had guessed that fewer requests in flight would leave the
orchestrator more of the store and shorten effects. That holds from 64 to 8, but with 1 the commands queue at the client.
`GOGC=400` gained about a tenth, within the noise, and doubled the memory that the same table reports, so managers keep the default.

## Tuning CometBFT

With the settings in `bench/README.md`, it ordered 17,000 payloads/s with 1,024 clients, 27,000 to 29,000 with 4,096, and 27,000
to 30,000 with 16,384. The settings were not measured one by one. Turning off mempool gossip, to save its CPU, failed: without
empty blocks, only the validator that holds a payload enters a round, and a single payload did not commit in 60 s.

## One binary or several

SwarmKit requires etcd's server packages at v3.6.5 and Raft at v3.6.0. Linking etcd v3.7.4 would upgrade the Raft and log code
under SwarmKit, so etcd's own main package is built from a separate module. The benchmark does not import Quorate either: it
runs `quorate-lab`, so neither side changes the other's dependency versions.

## The consensus core alone

`quorate-lab core` could have let each leader invent a full block. That would skip dissemination, and leave no latency to
measure and no duplicates to check for. Each replica instead generates a quarter of the payloads and gossips them, so a payload
crosses the network twice. The application does not filter duplicates; a count and a CRC of each origin's stream, taken at
submission and again at execution, must match on all four replicas.

| outstanding payloads | payloads/s | p50 / p99 |
| ---: | ---: | ---: |
| 1,024 | 134,000 to 140,000 | 7 / 15 ms |
| 4,096 | 277,000 to 283,000 | 14 / 26 ms |
| 16,384 | 426,000 to 484,000 | 32 to 37 / 74 to 135 ms |

Each range covers two runs of 2 to 5 s. The rate depends on the window because a block holds about half of it (8,200 payloads
at 16,384), and the number of blocks per second falls more slowly than their size grows. The clients are in the replicas' processes, which the other two
systems' clients are not; `bench/README.md` says so.

## The first full-size run

2,000 workers, 30,000 tasks, 400 commands/s for 15 s. The whole run took 321 s.

| | Quorate | SwarmKit |
| --- | ---: | ---: |
| setup | 2.6 s | 93.7 s |
| ack p50 / p99 | 5.1 / 15.1 ms | 9.1 / 30.7 s |
| effect p50 / p99 | 5.5 / 15.9 ms | 16.4 / 46.7 s |
| CPU cores, busiest manager / all | 0.94 / 3.63 | 1.46 / 2.60 |

Quorate's managers together used more CPU than SwarmKit's during the open loop: all four verify and execute everything, and
SwarmKit had done only part of the work by then. At 400/s, etcd acknowledged sooner than the core (p50 3.1 against 4.1 ms;
CometBFT 27.3 ms). etcd peaked at 37,000/s with 4,096 clients; with 16,384 it fell to 25,000/s and 82,000 requests failed.

## Three runs on a dedicated virtual machine

Commit `9c3217f`, seeds 501 to 503; the tables are in `docs/performance.md`. They corrected two impressions from the single run at `cfdfb6c`.

- etcd and the core had looked equal at 400/s (p50 3.1 and 3.3 ms). etcd was faster in all three runs: 1.9 to 2.3 ms against 3.3 to 6.0 ms.
  Its peak also rose from 37,000/s to between 41,000 and 61,000/s, so the core's lead is 7 to 13 times.
- Quorate's effect p99 had been 9.4 ms, and was now 58, 56 and 16 ms, while the vCPUs waited for the host 3.0, 4.4 and 1.3% of each whole
  run. `scripts/measure --duration 10s rate=400`, a similar load, then gave 10.8 and 9.0 ms at `064f7fc` on another machine with almost
  no wait. That points to the host, but commit and machine both differ, so it is not proven.

The largest manager grew from 205 MiB to between 308 and 330 MiB, and was as large in the runs without wait.
