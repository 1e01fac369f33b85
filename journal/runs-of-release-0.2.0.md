# Single runs of release 0.2.0

These runs once stood in the manual, which keeps their methods and results.

## The fault matrix

[The method](../docs/internals/faults.md) ran with the seeds 1504 at peak load and 1505 on the lossy network.

Each cell is the effect latency p50 / p99, then the longest commit gap, in milliseconds. [The lab](../docs/internals/lab.md#the-report)
defines them. The columns are the position of the faulty manager or region. With no fault the cell is 67 / 149; 52.

### Byzantine behaviors

[The faulty manager](../docs/internals/byzantine.md) describes each. The last column gives the behavior to whichever manager leads.

| behavior | 0 (north) | 1 (east) | 2 (south) | 3 (west) | leader |
| --- | --- | --- | --- | --- | --- |
| `censor` | 89 / 154; 56 | 135 / 256; 123 | 79 / 119; 76 | 66 / 111; 46 | 86 / 143; 63 |
| `drop-status` | 81 / 123; 50 | 79 / 110; 43 | 84 / 128; 65 | 71 / 120; 64 | 97 / 164; 75 |
| `equivocate` | 73 / 115; 42 | 79 / 121; 59 | 71 / 114; 72 | 77 / 130; 46 | 83 / 143; 72 |
| `extend-chain` | 134 / 460; 517 | 80 / 118; 47 | 79 / 116; 48 | 71 / 115; 46 |  |
| `fill-sync-queue` | 102 / 184; 71 | 93 / 168; 53 | 103 / 190; 76 | 104 / 212; 121 |  |
| `flood-all` | 157 / 325; 146 | 102 / 217; 69 | 98 / 214; 150 | 88 / 188; 66 |  |
| `forge-commands` | 83 / 126; 81 | 103 / 172; 154 | 119 / 213; 148 | 63 / 102; 44 | 81 / 122; 59 |
| `forge-orders` | 82 / 122; 48 | 80 / 130; 49 | 77 / 116; 47 | 70 / 120; 49 |  |
| `forge-receipts` | 83 / 124; 46 | 102 / 175; 61 | 79 / 131; 75 | 70 / 116; 52 |  |
| `forge-status` | 81 / 117; 47 | 78 / 121; 43 | 92 / 152; 51 | 111 / 195; 86 |  |
| `frame-peers` | 74 / 105; 61 | 80 / 113; 50 | 79 / 123; 50 | 73 / 121; 49 | 78 / 118; 44 |
| `replay-orders` | 85 / 123; 47 | 81 / 142; 57 | 94 / 159; 85 | 69 / 114; 43 |  |
| `silent` | 83 / 122; 47 | 81 / 119; 97 | 85 / 145; 206 | 74 / 125; 47 |  |
| `skew-clock` | 97 / 161; 60 | 69 / 106; 46 | 75 / 116; 71 | 80 / 145; 55 |  |
| `slow` | 82 / 119; 45 | 78 / 113; 47 | 83 / 136; 91 | 69 / 119; 82 | 101 / 178; 59 |
| `slow-unsuspected` | 79 / 110; 43 | 79 / 129; 62 | 76 / 114; 48 | 62 / 104; 43 | 81 / 129; 48 |
| `stale-read` | 88 / 144; 45 | 75 / 111; 45 | 81 / 134; 66 | 88 / 149; 86 |  |
| `sync-request-flood` | 80 / 117; 45 | 69 / 104; 45 | 77 / 116; 52 | 70 / 112; 43 |  |
| `view-change-flood` | 90 / 142; 45 | 75 / 117; 43 | 74 / 116; 85 | 68 / 111; 45 |  |
| `withhold-block` | 90 / 146; 51 | 86 / 131; 96 | 93 / 160; 72 | 64 / 102; 43 | 94 / 166; 68 |

### Other faults

[The lab](../docs/internals/lab.md#faults) describes each. The latencies leave out the clients and workers that a fault cuts off.

| fault | 0 (north) | 1 (east) | 2 (south) | 3 (west) |
| --- | --- | --- | --- | --- |
| `kill` | 93 / 194; 78 | 66 / 142; 83 | 69 / 158; 152 | 69 / 139; 57 |
| `pause` | 69 / 137; 49 | 87 / 176; 107 | 73 / 180; 233 | 68 / 184; 67 |
| `partition` | 72 / 181; 65 | 69 / 261; 297 | 77 / 303; 314 | 81 / 194; 152 |
| `wipe` | 65 / 123; 44 | 84 / 220; 107 | 87 / 209; 288 | 67 / 155; 60 |
| `rollback` | 66 / 136; 45 | 84 / 196; 148 | 69 / 157; 205 | 90 / 239; 145 |
| `replace-manager` | 69 / 2,120; 1,777 | 72 / 2,536; 1,269 | 67 / 2,238; 1,130 | 58 / 1,169; 399 |
| `kill` of a region | 67 / 370; 207 | 80 / 380; 174 | 69 / 343; 210 | 67 / 206; 124 |
| `pause` of a region | 72 / 497; 322 | 73 / 309; 192 | 67 / 242; 199 | 64 / 208; 85 |
| `partition` of a region | 62 / 237; 122 | 81 / 372; 124 | 69 / 344; 131 | 67 / 275; 142 |
| `crash-tasks` of a region | 66 / 261; 126 | 60 / 237; 128 | 70 / 393; 283 | 81 / 372; 247 |

## Lossy links

The [runs on separate machines](../docs/internals/network.md#figures) were spread over five sets of machines. They had the seeds 711 to 713, and
those with large secrets 721 to 723.

The same traces give lower figures in the lab, on one machine of 32 cores, than on separate machines, which have tunnels
and 2 ms of round trip within a region. The difference is as large without loss: 30 s without loss or jitter, on
different seeds, gave 91 ms on separate machines.

| in the lab | effect p99, ms |
| --- | --- |
| No loss or jitter, 30 s | 71 (69 with the user-space delay) |
| 1% loss | 87, 96, 81 |
| 1% loss, south `silent` | 114 |
| Large secrets at 80 Mbit/s | 123 |

In these runs the forwarder moved up to 87,000 packets a second, and was late by at most 0.07 ms at the median and
0.66 ms at p99.

All 105 cases of `matrix --preset small --duration 12s --packets --loss 1 --jitter 5ms` pass.

## The result of the fault matrix

Each case ran once, with one 8-core virtual machine for the **whole lab**: four managers, 2,000 agents and the clients.
That is a quarter of the processors of [Performance](../docs/performance.md), so the run shows correctness, and its latencies
are much higher.

**In release 0.2.0, all 129 cases passed on both networks.** None violated a promise, and all converged. At peak load:

- No task moved without cause.
- Every case applied all 8,000 commands, unless it cut off or killed a region's clients.
- The commit gap of a manager's replacement is 0.4 to 1.8 s, because all agents reconnect on the managers' processors. In
  all other cases it is under 0.6 s.

## Timings of four features

The [benchmark](../docs/internals/feature-timings.md) defines the sizes. The times below are of release 0.2.0, in ms, for the **usual size / ten times that size**, and each is the mean of three calls. They are
indications, because the machine, a 32-core AMD EPYC virtual machine, was shared with other work at a load average of 20
to 60.

| feature | Go client | CLI | gateway |
| --- | ---: | ---: | ---: |
| Add one replica | 4.6 / 2.7 | 15 / 13 | 4.8 / 4.0 |
| The same, until a watch of the service returns | 7.3 / 5.4 | | 17 / 5.1 |
| The same, until a watch of all tasks returns | 492 / 2,581 | | 414 / 2,958 |
| Drain 1% of the workers | | 111 / 779 | |

The other features were last timed on release 0.1.0, and
[the journal](release-0.1.0-figures.md#feature-timings) has those figures.

## Lossy and slow links on separate machines

These figures are of release 0.2.0. Each run is 60 s of [peak load](../docs/internals/lab.md#generating-traces) on eight [separate virtual machines](../docs/internals/lab.md#separate-machines)
of 4 cores. Each region has one machine for its manager, and one for its workers and clients. The links have the
reference round trips, MTU 1,500 and CUBIC, and the stated loss in each direction, also within a region. Packets pass
through tunnels on the machines' own cores, and processor speeds differ between machines by up to a factor of 2. The
tables give effect p99 in milliseconds for each run. No run had a
violation. A `silent` manager keeps its connections open and sends nothing. The plot also shows release 0.1.0, whose
figures are in [the journal](release-0.1.0-figures.md#lossy-and-slow-links-beside-its-successor).

![Effect p99 against packet loss](../docs/images/latency-by-loss.svg)

These runs have 5 ms of jitter.

| loss | effect p99 |
| --- | --- |
| 0% | 96, 87, 95 |
| 1% | 110, 105, 104 |
| 2% | 115, 106, 113 |
| 5% | 164, 162, 140 |
| 1%, north `silent` from second 5 | 142, 128, 120 |
| 1%, east `silent` | 142, 147, 130 |
| 1%, south `silent` | 142, 149, 157 |
| 1%, west `silent` | 131, 126, 121 |
| 1%, 40 Mbit/s for each manager | 251 |

The busiest manager uses 1.24 to 1.32 cores without loss, and 1.33 to 1.39 at 1%.

In the next runs (`generate --bulk-secrets 12`), one operator writes twelve secrets of 500 KiB every
10 s. The latency is that of the other operators.

| network | effect p99 |
| --- | --- |
| 80 Mbit/s for each manager | 198, 145, 125 |
| The same, south or east `silent` | 252, 240 |
| 1% loss and 5 ms of jitter | 121, 105, 107 |

## The error of the emulated delay

`go test -run '^$' -bench DelayError -benchtime 100x ./internal/verify/lab/netem` measures by how much a round trip of
40 ms is exceeded from application to application. These are microseconds, p50 / p99, on one machine of 4 cores:

| emulator | 1 connection | 500 busy connections |
| --- | --- | --- |
| user space | 546 / 677 | 380 / 1,421 |
| packets | 1,088 / 1,432 | 547 / 2,942 |
