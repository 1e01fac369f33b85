# Measurements of feature level 5

These are the runs behind [Performance](../docs/performance.md), on virtual machines with 32 AMD EPYC vCPUs that ran nothing else. Each table is from one machine, on which the two commits alternated.
`b72cdbf0` is release 0.4.0, and each commit ran its own lab. Times are in ms, and "effect" is p50/p99/maximum. "Operator" is the effect p99 of the worst operator with 2,000 commands, and "gap" is the longest commit gap.
Cores are those of the busiest manager, and MiB those of the largest honest one. Every run of the lab converged and applied all of its commands. One run of the first version had a violation. No run was discarded.

## Stored strategies

Each is one run of `scripts/measure --seed SEED --duration 60s byzantine:manager:N:strategy:examples/strategies/manager-NAME.json@0s+60s`, where the name starts with N.
The fault begins after the setup, and a strategy delays nothing in its first 19 to 22 s. The host withheld 119 vCPU seconds from the four runs of `b72cdbf0` with seed 15101, and at most 14 from each other group.

| seed | strategy | `b72cdbf0`: effect | operator | gap | MiB | `263e81fb`: effect | operator | gap | MiB |
| --- | --- | --- | ---: | ---: | ---: | --- | ---: | ---: | ---: |
| 15101 | `0` | 64.9/108.9/369 | 114 | 184 | 422 | 64.1/92.6/130 | 99 | 47 | 364 |
| 15101 | `1-deposed` | 72.5/98.9/173 | 105 | 68 | 286 | 72.7/100.2/155 | 107 | 58 | 288 |
| 15101 | `2-large-commands` | 67.9/106.1/229 | 112 | 109 | 423 | 68.2/106.0/234 | 114 | 94 | 390 |
| 15101 | `2-stall` | 68.9/104.4/304 | 112 | 97 | 316 | 68.9/103.7/274 | 111 | 72 | 313 |
| 15102 | `1-large-blocks` | 70.3/100.9/171 | 105 | 52 | 362 | 70.4/100.9/179 | 106 | 57 | 376 |
| 15102 | `2-deadline` | 77.8/102.1/129 | 104 | 55 | 290 | 77.6/101.7/137 | 105 | 54 | 292 |
| 15102 | `3` | 59.6/93.8/157 | 103 | 54 | 441 | 56.7/90.6/130 | 98 | 34 | 375 |
| 15102 | `1-stall` | 70.4/103.8/263 | 114 | 93 | 387 | 70.5/103.3/236 | 113 | 71 | 357 |
| 15103 | `1` | 72.8/107.3/177 | 111 | 63 | 366 | 72.8/105.7/173 | 109 | 53 | 346 |
| 15103 | `2` | 70.4/112.3/177 | 121 | 47 | 363 | 70.3/105.9/184 | 115 | 49 | 353 |
| 15103 | `2-padded-chain` | 70.1/109.8/361 | 115 | 264 | 300 | 70.2/110.7/387 | 114 | 206 | 306 |

The logs of `b72cdbf0` hold complaints about an honest leader in three runs, and those of `263e81fb` in none.
Earlier, `1-stall` had run for 42 s with seed 13901: the worst effect p99 of three runs was 105 at `d24d33a1`, and 109 at `b72cdbf0`.

## The search

`quorate-lab search --evaluations 64 --load examples/strategies` ran at `263e81fb` in virtual time, once with seed 15111, and once with seed 15112 and `--faulty-from-start`. Each needed over an hour of CPU time.
No strategy got an honest manager accused or deposed. A cell has the effect p99, that of the worst region or operator, and the maximum.

| faulty manager | 0 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| After the round trips are certified | 90; 91; 125 | 98; 99; 155 | 96; 119; 359 | 82; 92; 119 |
| Faulty from the start | 91; 92; 133 | 119; 135; 201 | 123; 126; 190 | 80; 90; 119 |

The second row is what [the search of 0.3.0](certified-round-trips.md#faulty-from-the-start) found, within 3 ms.

## The worst strategies again

`2-late-commands` is the first search's find for manager 2, and is now stored. "Inflated" is the second search's find for manager 2. It ran without `@0s+60s`, so its fault began with the setup.
The runs do not show whether the round trips were certified by then, so they do not refute the 123 ms of virtual time. The host withheld 28, 27 and 127 vCPU seconds from the rounds of `b72cdbf0`, and 9, 46 and 104 from those of `46f284b6`.

| seed | strategy | `b72cdbf0`: effect | operator | gap | `46f284b6`: effect | operator | gap |
| --- | --- | --- | ---: | ---: | --- | ---: | ---: |
| 15301 | `2-padded-chain` | 74.1/100.8/134 | 107 | 60 | 68.7/104.6/399 | 112 | 307 |
| 15302 | | 72.2/103.6/338 | 110 | 222 | 72.0/105.1/429 | 114 | 339 |
| 15303 | | 70.5/105.5/307 | 108 | 213 | 70.9/105.7/313 | 112 | 219 |
| 15301 | `2-late-commands` | 68.8/109.4/263 | 133 | 110 | 68.3/103.1/233 | 111 | 100 |
| 15302 | | 72.2/108.7/207 | 132 | 69 | 72.2/102.7/220 | 115 | 72 |
| 15303 | | 71.6/116.8/226 | 131 | 78 | 70.5/105.8/262 | 114 | 120 |
| 15302 | inflated | 72.9/103.5/188 | 122 | 42 | 73.3/101.7/193 | 109 | 51 |
| 15303 | | 70.5/106.0/183 | 118 | 48 | 71.1/104.8/176 | 115 | 51 |

`2-padded-chain` gave a slower slowest command than on 0.4.0 in all four pairs. That was not profiled.

## The peers

`bin/quorate-bench --seed 15301 --duration 10s --setup-timeout 3m --peak-duration 3s --clients 4096,16384` ran once for each commit, at the end of the first round above. Each cell has `b72cdbf0`'s run first, and then `46f284b6`'s.
Every command took effect, and no payload failed.

| | Quorate | SwarmKit 2.1.3 |
| --- | --- | --- |
| setup, s | 0.8, 0.7 | 82.6, 77.8 |
| ack p50/p99 | 2.9/4.9, 2.6/5.1 | 738/11,300, 180/8,500 |
| effect p50/p99 | 3.1/5.2, 2.9/5.5 | 6,300/25,300, 3,100/21,100 |
| cores, busiest manager/all | 1.00/3.94, 0.98/3.87 | 2.06/3.61, 2.08/3.84 |
| MiB, largest manager/all | 299/1,177, 259/1,021 | 1,051/2,337, 1,067/2,366 |

| | Quorate's core | CometBFT 1.0.1 | etcd 3.7.4 |
| --- | --- | --- | --- |
| ack p50/p99 at 400/s | 2.2/3.8, 2.2/3.9 | 22.2/31.6, 21.3/30.5 | 2.1/3.6, 2.0/3.4 |
| peak, thousands/s | 734, 593 | 37, 41 | 56, 48 |
| ack p99 at the peak | 53, 64 | 562, 584 | 166, 181 |

The core's peak is 19% lower, but the same etcd also lost 15% between the two runs, so one pair does not show a regression.

## 64 proxies

`BenchmarkCommandsBesideSwarmViews` ran with `-benchtime 3x` at `46f284b6`, on another machine: a 32-core Xeon with a load average of 56. With 64 networks, the command p99 was 15.8 ms with the proxies and 16.1 without,
and the oldest view was 2.1 s old. With one network, so that each proxy sees all 30,000 tasks, the figures were 25.6 ms, 13.7 ms and 6.3 s. Such proxies therefore do slow commands in that one process.

## The first version

`quorate-lab generate --seed SEED --duration 40s --fault byzantine:manager:2:slow@2s`, and then `quorate-lab run`. The runs of `cf513204` also had `--phases`, which adds work.

| seed | `3f84250`: effect | read p99 | cores | `cf513204`: effect | read p99 | cores |
| --- | --- | ---: | ---: | --- | ---: | ---: |
| 54001 | 103.5/171.5/251 | 159 | 0.73 | 73.9/101.5/159 | 103 | 1.18 |
| 54002 | 106.4/180.9/255 | 161 | 0.75 | 77.2/106.5/143 | 104 | 1.12 |
| 54003 | 104.2/168.7/256 | 159 | 0.72 | 76.0/106.0/171 | 105 | 1.13 |

In the first run of `3f84250`, its checker reported one task that stopped without a cause (P6). That version commits 22 blocks a second and this one 278, which costs the additional CPU time.

## The other targets

Each is `scripts/measure --seed SEED --duration DURATION SCENARIO`, and a cell has the seeds 15201, 15202 and 15203. The host withheld 26, 18 and 7 vCPU seconds from the three rounds of `b72cdbf0`,
and 25, 19 and 8 from those of `cf513204`. A round lasted about 280 s. The runs are shorter than the targets' 60 s, so a p99 of a 10 s run rests on 40 commands.

| scenario | s | figure | `b72cdbf0` | `cf513204` |
| --- | ---: | --- | --- | --- |
| `peak` | 20 | effect | 50.7/69.7/99, 51.6/75.7/131, 57.9/73.8/96 | 50.7/69.1/85, 52.2/72.0/99, 57.3/73.7/98 |
| | | read p99 | 87.8, 87.6, 88.0 | 87.5, 87.7, 87.7 |
| | | setup, s | 1.1, 0.7, 0.7 | 1.0, 0.9, 0.8 |
| | | cores; MiB | 1.24, 1.14, 1.17; 293, 285, 297 | 1.18, 1.18, 1.11; 278, 284, 278 |
| `kill:manager:1@0s` | 10 | effect | 102.6/126.2/181, 101.5/138.7/185, 103.2/124.9/177 | 74.0/99.7/159, 72.9/102.6/151, 73.7/102.3/161 |
| | | gap | 165, 168, 160 | 141, 135, 144 |
| `no-delay` | 10 | effect | 3.2/7.4/29, 2.9/6.3/14, 3.1/7.0/11 | 3.1/6.6/11, 3.0/7.6/14, 3.1/6.7/14 |
| | | idle cores | 0.17, 0.15, 0.14 | 0.16, 0.17, 0.15 |
| `closed-loop,byzantine:manager:1:slow@0s` | 10 | commands/s | 913, 923, 913 | 975, 980, 961 |
| `large-services,no-delay` | 10 | effect | 82.3/251.5/611, 51.8/156.5/219, 56.7/134.5/164 | 32.9/138.3/247, 29.2/111.4/199, 27.1/110.4/173 |
| | | cores; MiB | 3.63, 3.37, 3.38; 689, 907, 786 | 3.41, 3.22, 3.28; 1,176, 1,268, 1,263 |
| `dense-workers,no-delay` | 10 | effect | 19.1/88.3/265, 17.2/68.3/179, 16.9/95.1/204 | 8.7/25.1/301, 9.1/31.6/298, 9.1/33.1/327 |
| | | cores; MiB | 2.83, 2.83, 2.84; 433, 452, 474 | 2.30, 2.35, 2.43; 268, 269, 270 |
| `kill:leader@3s+3s,wipe:follower@12s,pause:leader@20s+3s` | 25 | effect | 59.7/118.1/202, 60.8/128.6/225, 62.7/132.6/212 | 55.7/113.9/258, 62.8/114.8/222, 65.9/111.0/212 |
| | | gap | 119, 114, 89 | 101, 114, 103 |
| | | restart; rejoin | 868, 836, 793; 983, 1,129, 934 | 745, 850, 740; 1,020, 971, 862 |
| | | workers reconnected | 1,577, 1,431, 1,416 | 1,382, 1,317, 1,343 |
| `bursts,byzantine:leader:slow@5s` | 25 | effect | 78.4/147.2/191, 79.6/119.2/162, 76.3/162.2/219 | 76.2/112.0/168, 75.2/120.5/169, 74.5/125.3/172 |
| `five-times,full-fleet` | 15 | effect | 107.1/354.4/472, 96.5/248.5/344, 96.5/190.3/339 | 63.9/155.6/1,784, 63.9/133.5/725, 65.5/126.8/1,299 |
| | | setup, s | 5.4, 3.8, 3.8 | 3.8, 3.6, 4.0 |
| | | cores; MiB | 2.87, 2.86, 2.91; 1,269, 1,276, 1,328 | 2.93, 2.86, 2.91; 1,343, 1,357, 1,345 |

Four figures are worse than those of 0.4.0 in every run, and none was profiled: the memory with large services and at five times the fleet, and the slowest command at five times the fleet and with dense workers.
In the first two runs of bursts on `b72cdbf0`, the leader at second 5 was manager 2. In the other four it was manager 1, so only the third pair had the same faulty manager.
