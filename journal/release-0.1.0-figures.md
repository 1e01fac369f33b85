# Figures of release 0.1.0

These figures describe release 0.1.0 (`741d9ee`) and the commits that led to it, whose views hold one block each. They left the manual after
[pipelined views](pipelined-views.md) replaced that protocol. They are kept because most of these runs have not been repeated, and because later
work was compared with them. [separate-machines.md](separate-machines.md) tells what the runs exposed.

The runs on separate machines used [this test network](../docs/internals/machines.md#the-test-network), with the layouts below. Each is a single run of the peak
trace with the `process` driver, unless a table says otherwise. The checker found no violation in any of them, and each converged. Times are in
milliseconds, and "effect" is p50 / p99 / maximum. Cores and MiB are the mean CPU and the peak resident memory of the costliest manager, with the
lab's recording and, in a faulty manager, its faulty behavior.

| machines | managers | workers | clients |
| ---: | --- | --- | --- |
| 20 | 4 of 8 cores | 12 of 2 cores, each with 167 agents | 4 of 2 cores |
| 100 | 4 of 8 cores | 92 of 1 core | 4 of 4 cores |
| 1,000 | 4 of 8 cores | 992 of 1 core, each with 2 or 3 agents | 4 of 2 or 4 cores |

## 1,000 machines

The west manager equivocates throughout. Its whole region, with 500 workers and its clients, is cut off and returns.

| machines | run | cut off | effect | commit gap | setup | cores | MiB | commit |
| ---: | ---: | ---: | --- | ---: | ---: | ---: | ---: | --- |
| 1,000 | 150 s | 31 to 78 s | 97 / 163 / 505 | 230 | 4.5 s | 0.98 | 348 | `42fe943` |
| 100 | 90 s | 33 s | 91 / 171 / 316 | 80 | 3.3 s | 1.10 | 375 | `4f8a91c` |

On 1,000 machines, the partition took 16 s to reach all of them and 32 s to be lifted. The latencies leave out the west for all of
that time. Of 60,000 commands, 52,617 were applied, 2 were rejected because their service did not exist, and 7,381 were refused to
clients that could not reach three managers. None had an unknown outcome.

## One hour

Peak load with the `memory` driver and no fault, at commit `bd57cba`, seed 510, on 12 machines: 4 managers of 4 cores, 4 of 4 cores for the workers, and
4 of 2 cores for the clients. **All 1,440,000 commands were applied, with an effect of 87 / 125 / 207.** No lease was lost and no task moved without cause. The longest
commit gap was 117 ms, and 149 of 82,966 views were skipped. The checker verified the receipts of every 100th height; the clients verified all.

| minutes | effect: median of each second's p50 / maximum | cores, range of the four managers | peak memory, MiB | peak disk, MiB |
| --- | --- | --- | ---: | ---: |
| 0 to 10 | 86 / 207 | 0.52 to 0.76 | 344 | 32 |
| 10 to 20 | 87 / 168 | 0.51 to 0.80 | 347 | 33 |
| 20 to 30 | 87 / 167 | 0.48 to 0.82 | 349 | 31 |
| 30 to 40 | 87 / 162 | 0.49 to 0.77 | 349 | 31 |
| 40 to 50 | 86 / 177 | 0.51 to 0.77 | 348 | 34 |
| 50 to 60 | 86 / 157 | 0.50 to 0.76 | 348 | 33 |

Memory and disk were sampled every 2 s. The managers' own record of their peak memory is at most 360 MiB.

## Twenty minutes with a faulty manager and crashes

On 20 machines, at commit `3146353`. Manager 2 lies throughout, 4 minutes each of `equivocate`, `slow`, `withhold-block`,
`forge-orders` and `view-change-flood`. The other three suffer 31 random faults of 1 to 12 s: 16 power losses of one, 6 SIGKILLs, and 9 power
losses of all three.

| measure | result |
| --- | --- |
| Commands | 480,000 sent: 479,341 applied, 1 rejected, 658 refused, none unknown |
| Acknowledged commands lost; tasks moved without cause | 0; 0 |
| From a restart until the manager is ready (49 restarts) | 0.7 to 2.1 s |
| Longest commit gap with three honest managers ready | 468 ms |
| From a restart until all 2,000 workers are connected | 1.5 to 2.5 s |
| Effect, without the 144,897 commands due during an outage or in the 5 s after it | 114 / 222 / 656 |
| Each manager | 0.93 to 1.11 cores, 287 to 428 MiB, 40 to 45 MiB of disk |

## A faulty manager, power losses and a full disk

One run of 130 s on 16 machines of 8 cores, at commit `03ebdb4`, seed 505. Manager 2 runs `forge-orders`, and `replay-orders` from second 60 on.

| measure | result |
| --- | --- |
| Commands | 52,000 sent: 50,021 applied, 7 rejected, 1,972 refused, none unknown |
| Acknowledged commands lost; tasks moved without cause | 0; 0 |
| Power loss of one honest manager for 9 s | Ready 2.6 s after its restart |
| Power loss of all three for 9 s | Ready in 1.1 to 1.6 s; all workers connected in 2.4 s |
| One honest manager's disk is full for 30 s | It stops voting, retries with backoff, and is ready 3.1 s after space is freed |
| Longest commit gap with three honest managers ready | 213 ms |
| Effect, without the 28,796 commands due during these faults or in the 5 s after them | 108 / 209 / 290 |

## Each lie

On 20 machines, 30 s each, with the lie from the second 2 on. Every run applied all 12,000 commands. The commit is `f476ba7`, except for
none (`7b1ed1f`) and `censor` (`2392c95`).

| lie | manager | effect | commit gap | cores | MiB |
| --- | ---: | --- | ---: | ---: | ---: |
| none |  | 89 / 160 / 370 | 62 | 0.87 | 196 |
| `slow` | 0 | 105 / 209 / 530 | 127 | 0.91 | 237 |
| `slow-unsuspected` | 1 | 102 / 174 / 325 | 73 | 0.98 | 238 |
| `censor` | 2 | 117 / 281 / 930 | 63 | 0.91 | 238 |
| `equivocate` | 3 | 87 / 163 / 336 | 51 | 0.98 | 237 |
| `view-change-flood` | 0 | 95 / 172 / 331 | 53 | 1.04 | 240 |
| `frame-peers` | 1 | 109 / 184 / 326 | 58 | 0.93 | 239 |
| `withhold-block` | 2 | 117 / 225 / 482 | 240 | 0.97 | 238 |
| `forge-commands` | 3 | 88 / 158 / 293 | 61 | 0.93 | 242 |
| `forge-orders` | 0 | 102 / 216 / 622 | 56 | 1.08 | 243 |
| `replay-orders` | 1 | 104 / 198 / 397 | 52 | 0.96 | 243 |
| `forge-status` | 2 | 122 / 218 / 334 | 85 | 1.28 | 269 |
| `drop-status` | 3 | 93 / 164 / 247 | 65 | 0.89 | 235 |
| `stale-read` | 0 | 102 / 171 / 332 | 48 | 0.91 | 244 |
| `forge-receipts` | 1 | 102 / 171 / 397 | 53 | 0.98 | 239 |
| `skew-clock` | 2 | 110 / 197 / 463 | 61 | 0.91 | 238 |
| `silent` | 3 | 85 / 170 / 321 | 113 | 0.92 | 228 |

The tail is longer than on 100 machines, where a worker's machine has fewer processes to start. Setup took 7 to 12 s here.

## Other faults

On 20 machines. Most followed each other in two runs at commit `f476ba7`, of 260 and 330 s, whose longest commit gaps were 842 and 313 ms.
The effect column covers the time of the fault: the median of each second's p50, and the maximum.

| fault | duration | effect | recovery after its end |
| --- | ---: | --- | --- |
| Power loss of one manager | 10 s | 118 / 374 | Ready in 1.3 s |
| Power loss of all four | 8 s | No commits | Ready in 0.7 s; workers connected in 2.6 s |
| Pause of one manager | 15 s | 105 / 346 | Ready in 0.1 s |
| Pause of all four | 12 s | No commits | Ready in 0.5 s; workers connected in 0.8 s |
| One manager cannot send | 15 s | 117 / 476 | Ready in 0.8 s |
| One manager cannot receive | 15 s | 115 / 372 | Ready in 1.7 s |
| A region is cut off | 30 s | 83 / 2,866, while 9 machines start its tasks | Ready in 1.5 s; workers connected in 2.3 s |
| 1% loss of all packets (`2392c95`) | 30 s | 97 / 356 | |
| One manager's disk at 20 IOPS | 25 s | 123 / 468 | |
| Three managers' disks at 200 IOPS | 20 s | 105 / 396 | |
| One manager's disk is full | 29 s | 89 / 215 | [See above](#a-faulty-manager-power-losses-and-a-full-disk) |
| One manager's clock is 1 h ahead, then 1 h behind | 30 s | 89 / 376 | |
| All workers' clocks jump by 1 h, half in each direction, and back (`4f8a91c`) | 10 s | 96 / 462 | |
| One manager's machine is destroyed | 48 s | 116 / 387 | |
| It is replaced by a new machine | 8.9 s | 297 / 3,838, in the 5 s in which all workers reconnect | |

## Ten times the fleet, beside its successor

Commit `4547b92` and the release took turns on the same machines. [The manual](../docs/internals/machines.md#ten-times-the-fleet) has the method. On seed 712 the
release had the lower p99. Reads became slower: their p99 is 379 to 515 ms, against 287 to 349 in the release. On another set of machines, where the host
withheld up to two cores, a build before `4547b92` had a p99 of 1,155 ms.

| commit | seed | effect | ack p99 | commit gap | setup | cores | MiB, honest managers |
| --- | ---: | --- | ---: | ---: | ---: | ---: | ---: |
| `4547b92` | 711 | 186 / 464 / 828 | 456 | 272 | 11.2 s | 3.4 | 1,839 |
| `4547b92` | 712 | 172 / **632** / 1,037 | 621 | 502 | 10.4 s | 3.3 | 1,827 |
| `4547b92` | 713 | 195 / 521 / 1,093 | 512 | 387 | **12.7 s** | 3.5 | 1,835 |
| `741d9ee` | 711 | 255 / **770** / 6,803 | 756 | 617 | **22.6 s** | 2.8 | 1,581 |
| `741d9ee` | 712 | 224 / 590 / 5,775 | 575 | 428 | 22.1 s | 2.7 | 1,553 |
| `741d9ee` | 713 | 219 / 578 / 4,419 | 567 | 509 | 21.0 s | 2.8 | 1,519 |

| commit | seed | the last manager is ready | all workers are connected | refused of 100,000 | setup |
| --- | ---: | ---: | ---: | ---: | ---: |
| `4547b92` | 721 | 5.4 s | 6.5 s | 15,601 | 11.1 s |
| `4547b92` | 722 | **6.4 s** | 7.7 s | 16,493 | 10.2 s |
| `4547b92` | 723 | 5.6 s | 7.6 s | 16,321 | 10.4 s |
| `741d9ee` | 721 | 10.1 s | 13.0 s | 35,928 | 20.0 s |
| `741d9ee` | 722 | 10.7 s | 10.9 s | 36,446 | 21.4 s |
| `741d9ee` | 723 | **11.0 s** | 10.3 s | 39,032 | 21.4 s |

| workers | effect, `4547b92` | effect, `741d9ee` | setup, `4547b92` | setup, `741d9ee` |
| ---: | --- | --- | ---: | ---: |
| 2,000 | 77 / 149 / 252 | 104 / 170 / 241 | 1.1 s | 2.4 s |
| 4,000 | 77 / 117 / 220 | 113 / 189 / 287 | 2.3 s | 4.3 s |
| 10,000 | 100 / 151 / 216 | 142 / 254 / 358 | 6.1 s | 10.2 s |

With each manager limited to 80 Mbit/s, the setup of 300,000 tasks saturated the links and took 47 s. No lease was lost and no task moved, and 400
commands/s then had an effect of 131 / 194 / 215 (seed 303, 10 s, `cc90b47`).

## Lossy and slow links, beside its successor

The cells are the effect p99 of each run in ms, by [the manual's method](../docs/internals/network.md#figures). The loss runs of "this release" are of commit `8157bd2`,
and so is the manual's comparison with the lab's packet network. Its matrix under loss passed at `f2ad8a9`.

| loss | this release | 0.1.0 |
| ---: | --- | --- |
| 0% | 96, 87, 95 | 150, 168 |
| 1% | 110, 105, 104 | 323, 357, 444 |
| 2% | 115, 106, 113 | No setup in 200 s; a commit gap of 34 s |
| 5% | 164, 162, 140 | No setup in 200 s, twice |
| 1%, north silent from second 5 | 142, 128, 120 | |
| 1%, east silent | 142, 147, 130 | |
| 1%, south silent | 142, 149, 157 | No setup in 200 s; 3,481; a commit gap of 31 s |
| 1%, west silent | 131, 126, 121 | |
| 1%, 40 Mbit/s for each manager | 251 | |

| network | this release | 0.1.0 |
| --- | --- | --- |
| 80 Mbit/s for each manager (`f2ad8a9`) | 198, 145, 125 | Commit gaps of 25, 15 and 81 s |
| The same, south or east silent (`2ba9d31`) | 252, 240 | |
| 1% loss and 5 ms of jitter (`8157bd2`) | 121, 105, 107 | |

## Feature timings

The command and the cluster sizes are in [the manual](../docs/internals/feature-timings.md). Times are in ms, for the usual size / ten times that size, and each is
the mean of three calls with `GOMAXPROCS=8`. The machine was a 32-core AMD EPYC virtual machine that was shared with other work, at a load average above
100. Between three runs, most figures varied by up to a third, and a few by a factor of two.

| feature | Go client | CLI | CLI, JSON | gateway |
| --- | ---: | ---: | ---: | ---: |
| List all tasks | 79 / 1,046 | 141 / 1,633 | 131 / 1,376 | 132 / 1,267 |
| List workers | 3.8 / 38 | 14 / 97 | 12 / 83 | 8.8 / 86 |
| List services | 6.8 / 69 | 13 / 93 | 24 / 146 | 19 / 138 |
| List secrets | 1.5 / 7.1 | 5.7 / 14 | 5.6 / 17 |  |
| List endpoints |  |  |  | 87 / 963 |
| Read one service | 0.6 / 0.6 | 4.7 / 3.8 |  | 1.2 / 1.1 |
| List one worker's tasks |  | 4.6 / 5.0 |  |  |
| `status` |  | 5.6 / 5.1 |  |  |
| `events` |  | 5.1 / 4.7 |  |  |
| Create a service with 100 KiB of environment | 7.3 / 7.3 | 52 / 62 |  | 9.4 / 9.3 |
| Deploy the stack |  | 80 / 204 |  |  |
| The same with commands, which must stay up for 1 s |  | 1,190 / 2,385 |  |  |
| Deploy a stack of 2 services |  | 63 / 70 |  |  |
| Deploy the stack again, unchanged |  | 25 / 130 |  |  |
| List the stack's tasks |  | 12 / 39 |  |  |
| Deploy and remove the stack |  | 151 / 340 |  |  |
| Create a secret of 1 KiB | 9.4 / 5.0 |  |  |  |
| Create a secret of 500 KiB |  | 41 / 27 |  |  |
| Update an unused secret |  | 19 / 28 |  |  |
| Create a token and join a worker | 18 / 11 |  |  |  |
| Create and verify a backup |  | 119 / 660 |  |  |
| Replace a manager, with the 6 s wait for old leases |  | 6,635 / 11,733 |  |  |

At peak load on the same machine, `quorate service ps` listed 30,000 tasks in a median of 209 ms as a table and 210 ms as JSON, and at most 238 ms.
