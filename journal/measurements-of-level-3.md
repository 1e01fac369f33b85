# Measurements of feature level 3

These are the runs behind [Performance](../docs/performance.md). Each is `scripts/measure --seed SEED --duration DURATION SCENARIO` on a virtual machine with
32 AMD EPYC vCPUs that ran nothing else. `4e8f58e` is release 0.2.0, measured with its own lab. Times are in ms, and "effect" is p50/p99/maximum.
"Operator" is the effect p99 of the worst operator with 2,000 commands, and "gap" is the longest commit gap. Cores are those of the busiest manager, and MiB
those of the largest honest one. Every run in the tables converged, applied all of its commands unless stated, and violated no promise. No run was discarded.

## The final runs

Commit `9756366`, and `4e8f58e` with its own lab. The two alternated, but for the rows marked †, which ran up to 90 minutes earlier on another machine of the same kind.
"Stolen" is the vCPU seconds that the host withheld. The scenarios `bursts`, `closed loop` and `failures` are those of [the other targets](#the-other-targets).
`five` is `five-times,byzantine:manager:2:slow@2s`, `open loop` is `byzantine:manager:1:flood-all@0s`, and `silent` is `lossy,byzantine:manager:2:silent@5s`. The three
mixes had no added delay. `4e8f58e` ran `full-fleet` and `dense-workers` through `--parts`. The runs of `rate=30000` refused some commands.

| scenario | commit | seed | s | effect | operator | read p99 | gap | cores | MiB | stolen | other |
| --- | --- | --- | ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| manager-1-stall | `9756366` | 2901 | 60 | 72.9/104.7/227 | 112 | 92.9 | 88 | 1.11 | 432 | 2 | a complaint about an honest leader |
| manager-1-stall | `9756366` | 2902 | 60 | 71.2/103.6/215 | 107 | 92.8 | 55 | 1.17 | 403 | 3 |  |
| manager-1-stall | `9756366` | 2903 | 60 | 73.2/106.3/212 | 108 | 89.8 | 73 | 1.10 | 408 | 1 | two complaints about an honest leader |
| manager-1-large-blocks | `4e8f58e` | 2904 | 45 | 66.8/129.0/244 | 140 | 92.3 | 145 | 1.28 | 462 | 2 |  |
| manager-1-large-blocks | `9756366` | 2904 | 45 | 66.2/99.1/197 | 90 | 93.0 | 64 | 1.09 | 316 | 2 |  |
| manager-2-large-commands | `9756366` | 2905 | 40 | 64.1/98.3/209 | 98 | 103.2 | 68 | 1.06 | 409 | 1 |  |
| manager-2-first-block | `9756366` | 2906 | 40 | 68.8/100.5/173 | 105 | 103.5 | 79 | 1.07 | 397 | 1 |  |
| manager-0 | `9756366` | 2907 | 40 | 64.2/92.0/120 | 94 | 102.6 | 34 | 1.06 | 387 | 1 |  |
| peak | `4e8f58e` | 2901 | 30 | 49.7/69.4/100 | 61 | 87.3 | 45 | 1.30 | 356 | 1 | setup 1.1 s |
| peak | `9756366` | 2901 | 60 | 50.3/68.5/87 | 76 | 87.4 | 36 | 1.10 | 315 | 1 | setup 0.9 s |
| peak | `4e8f58e` | 2902 | 30 | 51.3/69.7/103 | 65 | 87.3 | 35 | 1.33 | 369 | 1 | setup 0.9 s |
| peak | `9756366` | 2902 | 30 | 52.4/70.3/87 | 66 | 87.9 | 36 | 1.18 | 340 | 8 | setup 0.8 s |
| peak | `4e8f58e` | 2903 | 30 | 57.9/68.8/99 | 73 | 88.1 | 38 | 1.39 | 358 | 2 | setup 0.8 s |
| peak | `9756366` | 2903 | 30 | 57.8/69.5/84 | 74 | 87.8 | 35 | 1.11 | 323 | 1 | setup 0.7 s |
| closed loop | `4e8f58e` | 2901 | 10 | 72.7/105.5/139 |  | 124.3 | 83 | 1.62 | 357 | 1 | 993/s |
| closed loop | `9756366` | 2901 | 10 | 73.4/105.0/155 |  | 101.6 | 81 | 1.31 | 277 | 1 | 979/s |
| closed loop | `4e8f58e` | 2902 | 10 | 73.2/113.4/163 |  | 118.5 | 102 | 1.64 | 366 | 1 | 983/s |
| closed loop | `9756366` | 2902 | 10 | 74.6/108.2/150 |  | 102.4 | 81 | 1.41 | 284 | 6 | 952/s |
| closed loop | `4e8f58e` | 2903 | 10 | 72.9/106.3/161 |  | 120.0 | 68 | 1.64 | 347 | 0 | 986/s |
| closed loop | `9756366` | 2903 | 10 | 73.8/105.9/143 |  | 123.2 | 70 | 1.34 | 284 | 1 | 965/s |
| open loop | `4e8f58e` † | 2902 | 10 | 64.1/92.5/150 |  | 114.2 | 82 | 1.95 | 378 | 36 |  |
| open loop | `9756366` | 2902 | 10 | 62.8/86.5/103 |  | 93.1 | 65 | 1.83 | 340 | 2 |  |
| bursts | `4e8f58e` | 2901 | 22 | 75.4/150.1/193 | 147 | 103.1 | 48 | 1.49 | 388 | 13 |  |
| bursts | `9756366` | 2901 | 22 | 76.8/151.6/201 | 138 | 96.3 | 74 | 1.16 | 336 | 0 |  |
| failures | `4e8f58e` | 2901 | 60 | 55.1/99.2/274 | 125 | 142.1 | 119 | 1.36 | 410 | 7 | restart 990, rejoin 1,149, workers 1,501 |
| failures | `9756366` | 2901 | 60 | 58.9/95.7/212 | 100 | 121.5 | 115 | 1.17 | 333 | 4 | restart 806, rejoin 1,063, workers 1,414 |
| lossy | `4e8f58e` | 2901 | 15 | 60.5/87.4/161 |  | 133.4 | 77 | 1.40 | 363 | 20 |  |
| lossy | `9756366` | 2901 | 15 | 59.4/85.2/105 |  | 138.3 | 52 | 1.43 | 284 | 29 | five complaints about honest leaders |
| silent | `4e8f58e` | 2901 | 20 | 71.8/126.8/207 | 133 | 242.1 | 80 | 1.26 | 361 | 13 |  |
| silent | `9756366` | 2901 | 20 | 76.1/107.4/162 | 92 | 224.6 | 74 | 1.25 | 318 | 5 | seven complaints about honest leaders |
| replacement | `4e8f58e` | 2902 | 25 | 53.7/340.2/679 | 372 | 332.7 | 299 | 1.47 | 363 | 8 |  |
| replacement | `9756366` | 2902 | 25 | 55.7/500.9/832 | 545 | 411.9 | 346 | 1.36 | 284 | 98 |  |
| no-delay | `4e8f58e` | 2901 | 6 | 3.0/5.7/10 |  | 3.5 | 8 | 1.30 | 345 | 7 | idle 0.16 |
| no-delay | `9756366` | 2901 | 6 | 3.8/8.4/14 |  | 5.2 | 8 | 1.18 | 283 | 32 | idle 0.17 |
| no-delay | `4e8f58e` | 2902 | 6 | 3.2/7.4/13 |  | 4.7 | 9 | 1.34 | 349 | 11 | idle 0.18 |
| no-delay | `9756366` | 2902 | 6 | 3.5/7.9/14 |  | 5.6 | 12 | 1.21 | 299 | 6 | idle 0.17 |
| full-fleet | `4e8f58e` † | 2901 | 11 | 3.0/211.8/259 |  | 16.6 | 248 | 1.26 | 384 | 0 |  |
| full-fleet | `9756366` | 2901 | 11 | 2.9/10.6/18 |  | 5.9 | 18 | 1.23 | 377 | 0 |  |
| large-services | `4e8f58e` † | 2901 | 6 | 52.5/150.2/194 |  | 116.4 | 58 | 3.05 | 804 | 8 |  |
| large-services | `9756366` | 2901 | 6 | 23.3/91.5/184 |  | 73.3 | 37 | 3.10 | 834 | 0 |  |
| dense-workers | `4e8f58e` † | 2801 | 5 | 19.4/67.4/205 |  | 33.4 | 55 | 2.42 | 380 | 0 | drains 205 |
| dense-workers | `9756366` | 2901 | 5 | 7.7/26.6/330 |  | 9.5 | 11 | 2.24 | 333 | 1 | drains 330 |
| rate=30000 | `4e8f58e` † | 2901 | 5 | p50 126 |  | 146.2 | 111 | 3.31 | 886 | 0 | applied 147,624 of 150,000 |
| rate=30000 | `9756366` | 2901 | 5 | p50 352 |  | 427.8 | 210 | 2.86 | 732 | 64 | applied 129,797 of 150,000 |
| five | `4e8f58e` † | 2903 | 15 | 95.4/168.1/336 | 179 | 144.7 | 58 | 2.38 | 976 | 105 |  |
| five | `9756366` | 2903 | 15 | 85.8/133.0/258 | 139 | 130.0 | 49 | 2.55 | 1109 | 51 |  |
| five-times,full-fleet | `4e8f58e` † | 2903 | 11 | 83.0/561.9/653 | 569 | 293.5 | 385 | 2.62 | 1101 | 3 |  |
| large-secrets | `4e8f58e` † | 2801 | 15 | 68.6/136.0/1830 |  | 125.9 | 65 | 1.36 | 435 | 0 | others 133.3 |
| large-secrets | `9756366` | 2902 | 15 | 61.1/130.4/1606 |  | 128.5 | 50 | 1.34 | 339 | 19 | others 129.3; seven complaints about honest leaders |
| cli | `4e8f58e` † | 2801 | 30 | 50.1/74.8/138 | 72 | 102.7 | 36 | 1.05 | 376 | 0 | medians 205, 281 and 235; rollout 7,004; drain 828 |
| cli | `9756366` | 2902 | 30 | 58.6/80.3/141 | 74 | 103.4 | 39 | 1.16 | 316 | 39 | my script cut off the CLI's times |

`quorate-lab core --duration 3s` ordered 734, 659 and 733 thousand payloads a second, and `4e8f58e` 797, 766 and 702. The full fleet at five times the size ran
only on an [earlier commit](bulk-work.md). Memory at peak load is 315 to 340 MiB, where `1206a0a` had 279. I did not look for the cause.

The remaining sections are of earlier commits.

## Stored strategies

The scenario is `byzantine:manager:N:strategy:examples/strategies/NAME.json`, where the name gives N. Each commit has its own `manager-1-large-blocks.json`,
and those runs alternated. A strategy delays nothing in its first 19 to 22 s, so a run of 40 s has a smaller share of attacked commands than one of 60 s.
`manager-1.json` and `manager-2.json` were not run.

| commit | seed | s | strategy | effect | operator | read p99 | gap | cores | MiB |
| --- | --- | --- | --- | --- | ---: | ---: | ---: | ---: | ---: |
| `4e8f58e` | 2701 | 60 | `manager-1-large-blocks` | 73.3/149.5/328 | 161 | 101.7 | 236 | 1.31 | 451 |
| `de2a48f` | 2701 | 60 | `manager-1-large-blocks` | 73.4/105.4/156 | 114 | 93.4 | 61 | 1.31 | 282 |
| `4e8f58e` | 2702 | 60 | `manager-1-large-blocks` | 69.8/128.4/224 | 107 | 89.5 | 80 | 1.31 | 505 |
| `de2a48f` | 2702 | 60 | `manager-1-large-blocks` | 70.5/101.6/175 | 107 | 92.4 | 55 | 1.25 | 276 |
| `4e8f58e` | 2703 | 60 | `manager-1-large-blocks` | 71.1/122.0/223 | 132 | 93.1 | 77 | 1.22 | 451 |
| `de2a48f` | 2703 | 60 | `manager-1-large-blocks` | 72.4/104.4/165 | 113 | 92.5 | 59 | 1.20 | 273 |
| `20d0ea6` | 2711 | 40 | `manager-1-stall` | 67.1/120.3/225 | 131 | 96.1 | 65 | 1.16 | 424 |
| `20d0ea6` | 2711 | 40 | `manager-3` | 67.1/93.9/131 | 99 | 103.1 | 37 | 1.20 | 445 |
| `20d0ea6` | 2712 | 40 | `manager-1-deposed` | 65.0/97.7/161 | 88 | 92.3 | 74 | 1.08 | 278 |
| `20d0ea6` | 2713 | 40 | `manager-2-deadline` | 76.3/98.3/128 | 102 | 102.9 | 52 | 1.08 | 280 |
| `20d0ea6` | 2714 | 40 | `manager-2-large-commands` | 66.1/117.5/183 | 124 | 103.8 | 58 | 1.16 | 427 |
| `20d0ea6` | 2715 | 40 | `manager-2-stall` | 68.1/100.4/248 | 105 | 104.8 | 62 | 1.19 | 353 |
| `20d0ea6` | 2716 | 40 | `manager-0` | 64.0/92.2/126 | 88 | 102.9 | 36 | 1.10 | 455 |
| `1206a0a` | 2721 | 60 | `manager-1-stall` | 72.9/103.6/247 | 121 | 93.3 | 68 | 1.10 | 432 |
| `1206a0a` | 2722 | 60 | `manager-1-stall` | 71.7/129.4/259 | 136 | 101.2 | 128 | 1.22 | 402 |
| `1206a0a` | 2723 | 60 | `manager-1-stall` | 72.4/105.5/242 | 108 | 92.8 | 58 | 1.10 | 428 |

The host withheld under 4 vCPU seconds from each run before seed 2721. In the worst run, seed 2722, the logs hold complaints about two honest leaders, and
the faulty leader's limit for overdue blocks had grown from 120 to 480 ms. The next worst, seed 2711, also has complaints about an honest leader.

## Behaviors

Commit `20d0ea6`, 25 s, `byzantine:manager:1:NAME@0s`. The faulty manager's counters show that each behavior acted. The limit for effect p99 is 250.

| seed | behavior | effect | operator | read p99 | gap | cores | MiB |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: |
| 2711 | `block-base-fetch` | 73.7/103.8/186 | 107 | 92.7 | 99 | 1.05 | 310 |
| 2712 | `serialize-fetch` | 73.4/100.6/177 | 92 | 94.2 | 101 | 1.11 | 320 |
| 2713 | `fill-peer-budgets` | 74.8/98.8/170 | 88 | 95.7 | 151 | 1.02 | 346 |
| 2714 | `displacement-flood` | 73.4/99.9/134 | 95 | 93.1 | 124 | 1.06 | 270 |
| 2715 | `censor-large`, with `large-specs` | 75.3/102.7/135 | 107 | 96.3 | 73 | 1.17 | 535 |
| 2716 | `slow-serving`, with `wipe:manager:3@5s` | 59.6/89.1/118 | 91 | 92.9 | 55 | 1.30 | 278 |

In each of the first four runs, the logs also hold two complaints about each of two honest leaders. Their authors were not recorded. In the last, the
wiped manager was ready after 1,168 ms, and its workers were connected after 1,620.

## The other targets

The two commits alternated, one round for each seed. A round of `1206a0a` included the run of `manager-1-stall` above, and lasted 290 s. The host withheld
29, 100 and 3 vCPU seconds from its three rounds, and 2, 18 and 2 from the rounds of `4e8f58e`, which lasted 117 to 138 s.

| name | scenario | s |
| --- | --- | ---: |
| peak (T2, T7, T10, T12) | `peak` | 30 |
| no delay (T3, idle cost) | `no-delay` | 10 |
| bursts (T6) | `bursts,byzantine:leader:slow@5s` | 35 |
| closed loop (T4) | `closed-loop,byzantine:manager:1:slow@0s` | 10 |
| failures (T5, T11) | `kill:leader@5s+3s,wipe:follower@17s,pause:leader@29s+3s,partition:leader@40s+3s,byzantine:leader:withhold-block@52s` | 60 |

| name | commit | seed | effect | read p99 | gap | setup, s | cores | MiB | other |
| --- | --- | --- | --- | ---: | ---: | ---: | ---: | ---: | --- |
| peak | `4e8f58e` | 2721 | 49.5/68.1/103 | 87.1 | 46 | 1.1 | 1.26 | 359 | |
| peak | `1206a0a` | 2721 | 50.1/66.5/98 | 87.1 | 43 | 0.8 | 1.04 | 278 | |
| peak | `4e8f58e` | 2722 | 52.5/75.7/102 | 87.8 | 40 | 0.9 | 1.40 | 359 | |
| peak | `1206a0a` | 2722 | 53.1/76.5/97 | 88.0 | 41 | 0.9 | 1.24 | 279 | |
| peak | `4e8f58e` | 2723 | 55.7/69.3/98 | 87.5 | 34 | 0.9 | 1.32 | 350 | |
| peak | `1206a0a` | 2723 | 56.3/69.8/99 | 87.5 | 34 | 0.9 | 1.05 | 276 | |
| no delay | `4e8f58e` | 2721 | 2.6/5.2/8 | 3.4 | 8 | 0.7 | 1.13 | 357 | idle 0.16 |
| no delay | `1206a0a` | 2721 | 2.7/5.0/16 | 3.2 | 12 | 0.7 | 1.06 | 270 | idle 0.14 |
| no delay | `4e8f58e` | 2722 | 3.0/5.7/11 | 3.4 | 10 | 0.8 | 1.32 | 368 | idle 0.19 |
| no delay | `1206a0a` | 2722 | 3.5/6.4/21 | 4.0 | 10 | 0.8 | 1.29 | 262 | idle 0.16 |
| no delay | `4e8f58e` | 2723 | 2.7/5.5/10 | 4.0 | 8 | 0.7 | 1.14 | 358 | idle 0.17 |
| no delay | `1206a0a` | 2723 | 2.9/5.5/11 | 3.4 | 9 | 0.6 | 1.10 | 265 | idle 0.15 |
| bursts | `4e8f58e` | 2721 | 73.9/118.6/171 | 94.9 | 56 | 1.0 | 1.40 | 408 | operator 123 |
| bursts | `1206a0a` | 2721 | 76.2/110.3/154 | 96.3 | 57 | 0.9 | 1.09 | 343 | operator 108 |
| bursts | `4e8f58e` | 2722 | 73.5/131.5/193 | 96.7 | 72 | 1.1 | 1.50 | 404 | operator 149 |
| bursts | `1206a0a` | 2722 | 80.5/123.4/180 | 108.8 | 71 | 1.1 | 1.30 | 348 | operator 131 |
| bursts | `4e8f58e` | 2723 | 74.2/127.1/182 | 96.4 | 48 | 1.0 | 1.44 | 406 | operator 132 |
| bursts | `1206a0a` | 2723 | 77.0/114.2/148 | 96.9 | 58 | 0.9 | 1.14 | 353 | operator 122 |
| closed loop | `4e8f58e` | 2721 | 72.5/106.9/167 | 101.8 | 69 | 0.8 | 1.56 | 350 | 995/s |
| closed loop | `1206a0a` | 2721 | 75.8/110.0/161 | 102.3 | 81 | 1.0 | 1.41 | 295 | 912/s |
| closed loop | `1206a0a` | 2722 | 75.5/112.2/169 | 108.8 | 56 | 0.9 | 1.36 | 290 | 917/s |
| closed loop | `1206a0a` | 2723 | 74.9/108.8/163 | 102.3 | 81 | 0.9 | 1.28 | 283 | 926/s |
| failures | `1206a0a` | 2721 | 60.2/96.5/209 | 121.6 | 129 | 0.8 | 1.24 | 339 | restart 815, rejoin 991, workers 1,464 |
| failures | `1206a0a` | 2722 | 62.4/102.1/216 | 121.8 | 118 | 1.0 | 1.27 | 315 | restart 989, rejoin 1,217, workers 1,766 |
| failures | `1206a0a` | 2723 | 63.0/98.8/213 | 121.8 | 123 | 0.8 | 1.12 | 320 | restart 871, rejoin 962, workers 1,457 |

The closed loop is 7 to 8% slower than in the one run of `4e8f58e`. The scenarios `replacement`, `lossy` and `rate=25000` were not run on this commit.

## Earlier single runs

Commit `d531655`, 45 s unless stated, before the [last changes to CPU time](manager-wakeups.md).

| scenario | figures |
| --- | --- |
| `peak` | effect p99 74.5; 1.38 cores; 366 MiB |
| `manager-1-large-blocks` | effect p99 107.2; operator 120; maximum 205 |
| `manager-2-deadline` | effect p99 100.6; operator 104 |
| The leader fails (T5) | gap 109 |
| Bursts with a slow leader (T6), 30 s | effect p99 114.3 |
| `no-delay` | effect p99 6.7; 0.18 core when idle |
| `rate=25000` | effect p99 360; 0.5% refused |

## The peers beside release 0.2.0

They were not rerun. These are the whole tables, of which the manual keeps four rows.

`bench/build && bin/quorate-bench --seed 1121` runs the systems side by side over loopback, with 4 cores for each server.
[bench/README.md](../bench/README.md) says how each is tuned. A list has one figure for each of three runs. SwarmKit took
part in the first only.

2,000 workers, 30,000 tasks and 400 scale commands/s for 15 s. Every command took effect in both systems.

| | Quorate, 4 managers | SwarmKit v2.1.3, 3 managers |
| --- | ---: | ---: |
| setup | 0.6, 0.6, 1.0 s | 73.8 s |
| ack p50 | 2.4, 2.8, 2.6 ms | 142 ms |
| ack p99 | 4.4, 40.6, 17.0 ms | 11.4 s |
| effect p50 | 2.7, 3.1, 2.9 ms | 2.8 s |
| effect p99 | 4.7, 42.8, 19.4 ms | 39.9 s |
| cores, busiest manager | 1.01, 1.18, 1.12 | 2.09 |
| cores, all managers | 3.98, 4.53, 4.37 | 3.88 |
| memory, largest manager | 336, 334, 334 MiB | 1,051 MiB |

Ordering unsigned 200-byte payloads, with fsync. The peak is the best 5 s closed loop of 1,024, 4,096 and 16,384 clients.

| | Quorate core, 4 replicas | CometBFT v1.0.1, 4 validators | etcd v3.7.4, 3 members |
| --- | ---: | ---: | ---: |
| ack p50 at 400/s, ms | 2.1, 2.3, 2.0 | 42.9, 23.0, 21.7 | 2.1, 1.9, 1.9 |
| ack p99 at 400/s, ms | 3.5, 13.1, 12.3 | 74.1, 48.7, 37.8 | 3.9, 3.6, 3.3 |
| peak, thousand payloads/s | 568, 508, 717 | 43, 36, 43 | 65, 49, 48 |
| ack p99 at the peak, ms | 67, 95, 44 | 563, 596, 514 | 100, 151, 134 |

- 400 commands/s overloads SwarmKit, so its latencies are mostly queueing.
- etcd runs without TLS. The core's clients are in its own processes, which favors the core.
- In two runs, the p99 of Quorate and of its core was far above etcd's, although the host withheld little CPU. The cause
  is unknown.
