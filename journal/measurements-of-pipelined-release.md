# Measuring the pipelined release against 0.1.0

## Problem

Most figures of the pipelined core came from a shared machine, or from single runs. Each target needed runs on new
seeds, alternated with `741d9ee`, on a machine that ran nothing else. [Performance](../docs/performance.md) has the result.

## Decisions

- **One lab for both releases.** `--parts` runs the old binaries under the new lab, so both get the same trace and
  checker. Series 4 is the exception: the old release ran under its own lab, patched with the behavior `combined` of
  [the adaptive adversary](adaptive-adversary.md). The core of each release also ran under its own lab.
- **Five faults in one run.** They are 11 to 12 s apart, and the commit gap is the longest of all five. The slowest
  commands were at the partition.
- **No run is dropped.** The host withheld CPU in bursts of minutes: up to 787 vCPU seconds in a run of 79 s, against
  1 to 10 in a quiet one. We repeated the disturbed runs of the bursts and the faults, and the repeats were disturbed too.
  So the bursts have one quiet run, which met the target, and four disturbed ones, which did not.

## What was wrong or is open

- In series 1, `service scale --detach` took 253 ms and `service scale` 338. [Readiness in the handshake and a window of
  reports](operator-waits.md) followed, and series 5 has 212 and 293 ms. The rollout fell from 7.8 to 7.0 s.
- A manager uses 1.4 cores at peak load, but 1.0 to 1.2 in the `cli` runs, whose network is at packet level and whose
  trace has no drains. We do not know which of the two causes that.
- Without delay, ack p99 was 5.0 to 5.9 ms over 60 s, but 4.4, 40.6 and 17.0 ms in the side-by-side runs of 15 s, the
  worse two with little steal. The core alone had 13 and 12 ms in those two, and etcd under 4. We did not find the cause.
- Not run: the other mixes, the remaining behaviors in a closed loop, an hour of load, and SwarmKit more than once.

## Raw runs

`old` is `741d9ee`, and the number after it is the seed. `restart` and `rejoin` are the ms until the manager is ready, and
until all workers are connected. No run had a violation. Series 1 recorded steal only for each group of three scenarios.

### Series 1

```text
commit 7b4452e, 60 s, order: old, new per seed. Latencies p50/p99/max; CLI min/median/max
vCPU wait per round (s): old 689, 12, 6; new 1249, 12, 9
old 1101 cli: effect 81.3/121.0/237 ack 77.2/118.4/182 read 49.6/115.6/139 operator 124 gap 79 applied 24000/24000 399/s setup 2.4s cpu 0.48 rss 338 skipped 0 detach 256/280/302 scale 388/457/489 ls 461/476/608 start-up 22/30/50 rollout 11361 drain 1272
old 1102 cli: effect 82.1/120.2/193 ack 78.5/118.4/173 read 50.1/116.3/190 operator 124 gap 63 applied 24000/24000 399/s setup 2.2s cpu 0.48 rss 335 skipped 0 detach 252/282/303 scale 360/391/454 ls 464/470/478 start-up 23/27/33 rollout 11457 drain 1300
old 1103 cli: effect 83.9/122.1/185 ack 80.7/120.7/185 read 51.2/119.4/159 operator 124 gap 76 applied 24000/24000 399/s setup 2.3s cpu 0.49 rss 335 skipped 0 detach 254/280/295 scale 366/420/482 ls 463/473/480 start-up 23/26/31 rollout 11733 drain 1325
new 1101 cli: effect 102.4/263.8/500 ack 96.0/245.1/481 read 100.1/221.4/369 operator 264 gap 212 applied 24000/24000 399/s setup 2.1s cpu 0.81 rss 361 skipped 10 detach 320/362/520 scale 447/488/609 ls 296/336/479 start-up 45/76/154 rollout 12615 drain 2474
new 1102 cli: effect 54.6/75.5/126 ack 48.7/70.5/98 read 76.5/88.8/172 operator 78 gap 48 applied 24000/24000 400/s setup 1.3s cpu 0.97 rss 359 skipped 6 detach 246/253/260 scale 322/338/357 ls 229/233/239 start-up 26/28/32 rollout 7867 drain 1048
new 1103 cli: effect 56.0/75.4/136 ack 50.2/66.0/114 read 66.9/102.5/136 operator 79 gap 49 applied 24000/24000 400/s setup 1.2s cpu 1.07 rss 357 skipped 6 detach 250/253/263 scale 325/338/364 ls 234/241/252 start-up 25/32/35 rollout 7687 drain 1072
old 1101 replacement: effect 82.3/1102.1/1900 ack 78.0/135.9/409 read 50.1/122.1/332 operator 1098 gap 213 applied 24000/24000 400/s setup 1.9s cpu 0.60 rss 340 skipped 1 ready_ms 54 reconnect_ms 751
old 1102 replacement: effect 82.8/748.2/1612 ack 79.0/162.1/456 read 49.2/123.8/395 operator 804 gap 345 applied 24000/24000 399/s setup 1.8s cpu 0.60 rss 348 skipped 1 ready_ms 788 reconnect_ms 788
old 1103 replacement: effect 84.1/805.5/1602 ack 80.9/136.1/391 read 51.0/124.2/421 operator 842 gap 229 applied 24000/24000 399/s setup 1.9s cpu 0.59 rss 361 skipped 0 ready_ms 720 reconnect_ms 720
new 1101 replacement: effect 50.0/81.7/677 ack 48.7/70.8/512 read 62.2/90.9/560 operator 82 gap 386 applied 24000/24000 400/s setup 0.9s cpu 1.35 rss 363 skipped 6 ready_ms 17 reconnect_ms 712
new 1102 replacement: effect 54.8/91.8/639 ack 48.9/77.6/495 read 66.6/88.6/500 operator 161 gap 356 applied 24000/24000 400/s setup 1.0s cpu 1.34 rss 368 skipped 6 ready_ms 262 reconnect_ms 877
new 1103 replacement: effect 59.4/83.2/602 ack 49.5/71.7/510 read 66.5/88.7/492 operator 85 gap 285 applied 24000/24000 400/s setup 0.9s cpu 1.26 rss 359 skipped 5 ready_ms 980 reconnect_ms 980
old 1101 no-delay: effect 30.7/106.1/311 ack 28.5/96.5/143 read 4.3/33.2/65 operator 108 gap 87 applied 24000/24000 400/s setup 0.9s cpu 0.92 rss 340 skipped 0 idle 0.28
old 1102 no-delay: effect 5.1/11.2/46 ack 4.8/10.6/45 read 0.9/3.3/25 operator 12 gap 38 applied 24000/24000 400/s setup 0.8s cpu 0.97 rss 347 skipped 0 idle 0.18
old 1103 no-delay: effect 5.1/11.0/40 ack 4.8/10.5/37 read 0.9/2.7/26 operator 11 gap 37 applied 24000/24000 400/s setup 0.8s cpu 0.96 rss 346 skipped 0 idle 0.18
new 1101 no-delay: effect 3.1/6.3/21 ack 2.8/5.8/20 read 1.4/4.2/20 operator 6 gap 16 applied 24000/24000 400/s setup 0.8s cpu 1.25 rss 359 skipped 1 idle 0.17
new 1102 no-delay: effect 3.0/6.6/21 ack 2.7/5.9/18 read 1.4/4.4/16 operator 7 gap 16 applied 24000/24000 400/s setup 0.7s cpu 1.24 rss 362 skipped 1 idle 0.19
new 1103 no-delay: effect 2.7/5.5/19 ack 2.5/5.0/17 read 1.2/3.5/10 operator 6 gap 13 applied 24000/24000 400/s setup 0.7s cpu 1.16 rss 360 skipped 0 idle 0.17
```

### Series 2

```text
commit dfb22c3. faults = kill:leader@5s+3s,wipe:follower@17s,pause:leader@29s+3s,partition:leader@40s+3s,byzantine:leader:withhold-block@52s (60 s); bursts = bursts,byzantine:leader:slow@5s (60 s); rates 12 s. steal = vCPU seconds
old 1111 faults: effect 89.6/163.7/328 ack 85.6/152.4/325 read 58.5/154.5/303 gap 219 applied 24000/24000 setup 2.2s cpu 0.71 rss 368 moved 0 restart 801/1293 rejoin 2411/2889 steal 11
old 1112 faults: effect 83.7/173.3/328 ack 79.3/169.4/317 read 51.2/157.2/313 gap 220 applied 24000/24000 setup 1.7s cpu 0.61 rss 361 moved 0 restart 767/1379 rejoin 1735/2138 steal 1
old 1113 faults: effect 87.0/193.5/328 ack 82.5/187.8/328 read 51.4/157.4/297 gap 222 applied 24000/24000 setup 1.8s cpu 0.65 rss 352 moved 0 restart 779/1333 rejoin 1899/2302 steal 23
new 1111 faults: effect 60.9/94.0/258 ack 59.9/82.6/244 read 81.9/104.3/204 gap 136 applied 24000/24000 setup 1.0s cpu 1.29 rss 399 moved 0 restart 770/1437 rejoin 1680/2347 steal 6
new 1112 faults: effect 69.6/138.9/299 ack 64.3/127.0/279 read 76.8/156.9/241 gap 124 applied 24000/24000 setup 2.1s cpu 1.42 rss 380 moved 0 restart 1761/1963 rejoin 2495/2932 steal 787
new 1113 faults: effect 55.0/98.6/272 ack 50.0/90.7/244 read 68.1/133.0/234 gap 137 applied 24000/24000 setup 1.0s cpu 1.34 rss 384 moved 0 restart 1027/1509 rejoin 1986/2737 steal 100
old 1111 bursts: effect 113.7/218.3/278 ack 107.9/213.4/269 read 72.0/157.5/245 gap 102 applied 36000/36000 setup 1.8s cpu 0.63 rss 375 steal 2
old 1112 bursts: effect 84.8/198.2/260 ack 78.9/191.0/256 read 50.9/137.2/293 gap 142 applied 36000/36000 setup 1.7s cpu 0.59 rss 374 steal 2
old 1113 bursts: effect 124.9/236.8/292 ack 119.6/229.3/272 read 68.9/170.6/208 gap 124 applied 36000/36000 setup 1.7s cpu 0.62 rss 384 steal 197
new 1111 bursts: effect 74.5/121.3/209 ack 71.7/114.2/196 read 84.7/93.3/170 gap 74 applied 36000/36000 setup 1.0s cpu 1.39 rss 401 steal 3
new 1112 bursts: effect 87.4/301.9/402 ack 80.1/296.9/402 read 76.9/118.5/568 gap 145 applied 36000/36000 setup 1.5s cpu 1.52 rss 382 steal 564
new 1113 bursts: effect 76.9/161.8/257 ack 70.8/154.5/250 read 72.2/106.1/191 gap 104 applied 36000/36000 setup 1.1s cpu 1.44 rss 398 steal 111
old 1111 rate=20000: effect 71.1/210.7/271 gap 136 applied 240000/240000 19908/s cpu 3.18 rss 572 steal 27
old 1112 rate=20000: effect 629.3/refused gap 288 applied 183316/240000 14555/s cpu 2.09 rss 584 steal 181
old 1113 rate=20000: effect 124.4/refused gap 156 applied 234744/240000 19410/s cpu 2.96 rss 599 steal 84
old 1111 rate=25000: effect 184.3/refused gap 315 applied 265438/300000 21881/s cpu 3.19 rss 657 steal 20
old 1112 rate=25000: effect 118.9/refused gap 208 applied 288015/300000 23119/s cpu 3.20 rss 679 steal 44
old 1113 rate=25000: effect 144.3/refused gap 169 applied 273106/300000 22356/s cpu 3.11 rss 662 steal 61
new 1111 rate=25000: effect 82.0/244.7/349 gap 135 applied 300000/300000 24896/s cpu 3.25 rss 861 steal 1
new 1112 rate=25000: effect 135.6/323.4/refused gap 120 applied 299409/300000 24807/s cpu 3.22 rss 870 steal 44
new 1113 rate=25000: effect 116.1/342.5/refused gap 122 applied 298772/300000 24797/s cpu 3.26 rss 852 steal 34
```

### Series 3

```text
commit 20695ff. Core 10 s; closed loops and flood-all 10 s
old 1121 core 496845/s p50 32.4 p99 53.5; closed-loop 91.0/114.0/127 729/s steal 2; 1:slow 112.8/158.5/195 594/s steal 2
old 1122 core 419482/s p50 39.2 p99 68.5; closed-loop 92.7/117.7/129 716/s steal 27; 1:slow 116.4/197.2/232 571/s steal 13
old 1123 core 433382/s p50 36.9 p99 64.8; closed-loop 94.3/117.8/124 699/s steal 22; 1:slow 118.1/197.2/223 561/s steal 14
new 1121 core 822477/s p50 19.5 p99 35.2; closed-loop 62.8/98.0/181 1075/s steal 116; 1:slow 72.8/105.1/165 989/s steal 2; 2:withhold-block 71.9/110.0/162 953/s steal 7; manager-1.json 63.1/93.1/126 1087/s steal 92
new 1122 core 673818/s p50 23.2 p99 46.9; closed-loop 55.1/84.8/132 1216/s steal 60; 1:slow 75.0/113.7/184 943/s steal 46; 2:withhold-block 72.7/112.9/164 935/s steal 29; manager-1.json 58.1/82.9/103 1179/s steal 73
new 1123 core 622003/s p50 24.6 p99 77.6; closed-loop 50.9/69.6/99 1314/s steal 13; 1:slow 76.1/111.6/140 935/s steal 40; 2:withhold-block 73.6/109.6/148 933/s steal 13; manager-1.json 57.2/82.0/111 1188/s steal 29
new 1121, 1122, 1123 open loop 1:flood-all: effect 70.4/102.8/169, 61.9/88.8/145, 66.0/92.1/153, each applied 4000/4000, steal 102, 26, 21
new 1121, 1122, 1123 quorate-bench (docs/performance.md has the tables): steal 59, 7, 17; Quorate's effect p50 2.7, 3.1, 2.9; setup 0.6, 0.6, 1.0 s; cpu 1.01, 1.18, 1.12; rss 336, 334, 334
```

### Series 4

```text
commit ba684e9, 60 s. Every run applied 24000/24000; rss is of the honest managers
old 1131 peak: effect 84.4/121.4/138 ack 81.0/119.9/138 read 51.0/117.2/138 operator 123 gap 52 setup 2.1s cpu 0.54 rss 331 steal 1
old 1132 peak: effect 82.6/121.0/133 ack 79.1/119.1/129 read 50.5/117.8/141 operator 122 gap 87 setup 2.1s cpu 0.55 rss 331 steal 2
old 1133 peak: effect 80.5/117.9/131 ack 76.7/116.2/130 read 47.3/114.5/140 operator 120 gap 71 setup 1.8s cpu 0.49 rss 327 steal 1
new 1131 peak: effect 55.8/70.5/103 ack 49.8/66.0/103 read 66.6/88.3/97 operator 75 gap 50 setup 0.8s cpu 1.41 rss 362 sent 3.24MB/s steal 5
new 1132 peak: effect 49.8/67.8/99 ack 48.7/63.6/98 read 61.8/87.5/90 operator 68 gap 43 setup 0.9s cpu 1.39 rss 369 sent 3.56MB/s steal 3
new 1133 peak: effect 50.0/67.5/96 ack 48.8/64.4/96 read 61.9/88.0/91 operator 75 gap 36 setup 0.9s cpu 1.40 rss 365 sent 2.79MB/s steal 26
old 1131 2:combined: effect 121.7/233.2/284 ack 117.0/226.7/283 read 73.2/127.6/184 operator 248 gap 173 cpu 0.49 steal 2
old 1132 2:combined: effect 120.2/226.5/284 ack 114.7/219.9/284 read 69.4/129.2/188 operator 225 gap 171 cpu 0.52 steal 5
old 1133 2:combined: effect 119.0/227.6/279 ack 113.6/222.3/278 read 69.7/133.8/170 operator 251 gap 172 cpu 0.49 steal 6
new 1131 manager-1-large-blocks.json: effect 71.3/131.1/233 ack 67.3/124.9/233 read 82.0/96.8/145 operator 143 gap 94 cpu 1.30 rss 455 steal 2
new 1132 manager-1-large-blocks.json: effect 68.4/127.7/230 ack 66.4/119.1/229 read 81.7/93.2/148 operator 135 gap 91 cpu 1.30 rss 448 steal 4
new 1133 manager-1-large-blocks.json: effect 74.1/138.3/264 ack 71.1/135.7/250 read 81.9/96.5/145 operator 156 gap 148 cpu 1.41 rss 443 steal 10
new 1131 manager-2.json: effect 69.0/122.5/164 ack 65.4/118.6/164 read 73.3/103.8/144 operator 128 gap 51 cpu 1.39 rss 464 steal 4
new 1132 manager-2.json: effect 67.9/119.9/175 ack 63.9/116.5/175 read 67.7/102.9/145 operator 98 gap 42 cpu 1.35 rss 485 steal 1
new 1133 manager-2.json: effect 68.6/123.3/161 ack 65.1/120.0/160 read 71.8/106.2/146 operator 130 gap 48 cpu 1.65 rss 489 steal 80
new 1131 manager-2.json,networks: effect 70.0/124.4/164 ack 66.7/120.7/164 read 75.1/109.6/149 operator 130 gap 51 cpu 1.71 rss 472 sent 11.61MB/s steal 10
new 1132 manager-2.json,networks: effect 68.4/120.5/165 ack 64.6/117.9/165 read 68.8/104.3/147 operator 99 gap 61 cpu 1.71 rss 497 sent 12.67MB/s steal 3
new 1133 manager-2.json,networks: effect 70.2/127.7/190 ack 66.4/125.0/190 read 72.3/108.6/146 operator 136 gap 63 cpu 2.00 rss 481 sent 10.22MB/s steal 99
```

### Series 5

```text
commit ba684e9, not alternated. cli 30 s, the others 60 s. Every command was applied
new 1141 cli: effect 59.0/112.2/171 read 68.6/120.5/147 detach 203/213/382 scale 282/296/446 ls 233/242/359 start-up 27/35/103 rollout 7043 drain 835 steal 171
new 1142 cli: effect 52.8/77.9/150 read 67.1/111.4/163 detach 206/211/218 scale 274/285/313 ls 234/239/250 start-up 28/32/36 rollout 6944 drain 806 steal 37
new 1143 cli: effect 58.0/77.1/160 read 67.3/102.7/140 detach 205/212/234 scale 285/293/308 ls 234/243/250 start-up 27/31/37 rollout 7068 drain 788 steal 16
new 1141 bursts: effect 82.5/156.5/209 ack 79.2/144.2/206 gap 53 cpu 1.49 rss 402 steal 410
new 1142 bursts: effect 73.7/158.7/224 ack 71.5/150.0/207 gap 52 cpu 1.43 rss 409 steal 116
new 1141 faults: effect 60.1/108.9/285 ack 54.5/99.7/284 gap 151 cpu 1.39 rss 403 restart 897/1209 rejoin 1085/1596 steal 382
new 1143 five-times,byzantine:manager:2:slow@2s: effect 84.9/125.9/213 ack 77.5/111.6/196 read 77.7/113.8/167 gap 81 setup 5.1s cpu 2.50 rss 1031 steal 27
new bench/containers (docs/containers.md has the table): steal 18, 11, 2
```

## Earlier figures of release 0.1.0

These stood in the manual. Unless stated, they are the worst of three runs at `03ebdb4`, on seeds 501 to 503. Rows marked ‡
ran on a machine with a lower share of its host.

### Capacity

| measure | scenario | target | result |
| --- | --- | ---: | ---: |
| Sustained rate with effect p99 under 1 s | `rate=15000` | 15,000/s | all applied; p99 152 ms |
| 3,000 more commands in one second: effect p99 of the run; slowest command ‡ | `burst` | 400 ms | 139 ms; 182 ms |
| Five times peak load (10,000 workers, 150,000 tasks): effect p99; memory ‡ | `five-times` | 250 ms; 4 GiB | 186 ms; 786 MiB |
| Read one service, p99 ‡ | `list` | 15 ms | 4.3 ms |
| List 30,000 tasks through the CLI, slowest of 54 ‡ | `list` | 500 ms | 276 ms |
| Consensus core alone, 16,384 payloads outstanding, 10 s ‡ | `quorate-lab core` | 150,000/s | 414,000/s, p99 74 ms |

At five times peak load, starting all tasks takes 8.7 s. [Ten times the fleet](../docs/internals/machines.md#ten-times-the-fleet) misses its target.
[One hour at peak load](release-0.1.0-figures.md#one-hour) shows no growth.

The runs at 15,000 commands/s last 60 s, and the others ‡ 15 s.

| offered, commands/s | runs | applied/s | refused | effect p50 | effect p99 | cores | memory |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 2,000 | 1 | all | 0 | 5 ms | 12 ms | 1.6 | 345 MiB |
| 8,000 | 1 | all | 0 | 12 ms | 38 ms | 2.7 | 392 MiB |
| 15,000 | 3 | all | 0 | 23 to 28 ms | 74 to 152 ms | 3.1 | 511 MiB |
| 20,000 | 3 | 19,800 to 20,000 | 0 to 0.6% | 42 to 97 ms | 158 to 477 ms | 3.3 | 623 MiB |
| 25,000 | 1 | 22,700 | 8% | 132 ms | refused | 3.4 | 717 MiB |
| 30,000 | 1 | 22,500 | 24% | 318 ms | refused | 3.3 | 777 MiB |
| 40,000 | 3 | 27,800 to 29,700 | 25 to 29% | 270 to 386 ms | refused | 3.6 | 981 MiB |

Refusals begin at about 20,000 commands/s. At twice that, the cluster refuses the excess and its applied rate does not fall.

### Failures

At peak load ‡.

| measure | scenario | target | result |
| --- | --- | ---: | ---: |
| Longest commit gap; tasks moved | `kill:leader@10s+5s,pause:leader@25s+5s,partition:leader@40s+5s` | 500 ms; 0 | 229 ms; 0 |
| Manager restart, until ready | `no-delay,kill:manager:1@10s+2s,wipe:manager:2@30s` | 2 s | 1.9 s |
| Rejoin from an empty disk | the same | 5 s | 2.0 s |
| All 2,000 workers reconnect to that manager | the same | 5 s | 2.2 s |

Replacing an equivocating manager, once (`byzantine:manager:2:equivocate@0s,replace-manager:manager:2@5s`, 30 s), applied every
command and moved no task, with a commit gap of 179 ms. Effect p99 was 1.0 s, because all workers reconnect.

### Throughput under a lie

Commit `064f7fc`, seeds 501 to 503, 10 s, 64 clients: `closed-loop,byzantine:manager:2:LIE@0s`. The share is of the `closed-loop` rate
of the same seed, and its target is 70%. Every command was applied. Three lies were not run with seed 503.

| lie | worst share | commands/s by seed |
| --- | ---: | --- |
| none | | 737, 735, 754 |
| `slow` | 76% | 569, 583, 575 |
| `slow-unsuspected` | 86% | 650, 644, 651 |
| `censor` | 87% | 688, 648, 656 |
| `equivocate` | 88% | 657, 648, 663 |
| `view-change-flood` | 90% | 693, 692, 680 |
| `frame-peers` | 90% | 679, 668, 681 |
| `withhold-block` | 76% | 577, 562, 581 |
| `forge-commands` | 78% | 582, 581, 591 |
| `forge-orders` | 87% | 661, 650, 655 † |
| `replay-orders` | 88% | 659, 654, 660 † |
| `forge-status` | **53%, miss** | 663, 644, 398 † |
| `drop-status` | **69.9%, miss** | 664, 659, 527 † |
| `stale-read` | 88% | 661, 644 |
| `forge-receipts` | 88% | 660, 648 |
| `skew-clock` | 86% | 661, 632 |
| `silent` | 82% | 616, 607, 619 |

† The vCPUs waited for the host during these runs of seed 503: 4% of the time for `forge-orders`, 16% for `replay-orders`, 32% for
`forge-status` and 18% for `drop-status`, against less than 2% in all other runs. That is the likely cause of both misses, not a proven one.
Three further runs of each at commit `03ebdb4`, on the same seeds, kept 88 to 90%.

At peak load, the target is that all commands are applied, and [the matrix](../docs/internals/faults.md) meets it for every lie. These runs ‡ have seed 504 and last 20 s, once each,
with `byzantine:manager:2:LIE@0s`:

| lie | applied at peak | effect p99 | p99 of the busiest operator | views (skipped) | task changes/s |
| --- | ---: | ---: | ---: | ---: | ---: |
| none | 100% | 122 ms | 123 ms | 471 (0) | 2,336 |
| `slow` | 100% | 171 ms | 171 ms | 555 (136) | 2,223 |
| `censor` (of the busiest operator) | 100% | 150 ms | 141 ms | 556 (124) | 2,227 |
| `view-change-flood` | 100% | 132 ms | 134 ms | 605 (0) | 2,337 |

No task moved without a cause. The flood raises an honest manager's consensus signature checks from 88 to 579 a second.

### The cost of heartbeats

Commit `edd894e`, seed 114, 10 s, once: `quorate-lab generate --workers N --tasks 15N --rate 0 --read-rate 5`. Rates are per
second, at manager 0.

| workers | heartbeats | reports signed | proposals and votes signed; verified | consensus traffic | cores |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 20 | 8 | 3.3 | 8; 25 | 46 kB | 0.06 |
| 2,000 | 856 | 3.6 | 13; 39 | 86 kB | 0.18 |

### Large events

On top of peak load ‡. The flood has three runs of 15 s, and each other event one of 30 s, with seed 501.

| event | scenario | result | other operators' effect p99 (worst second) |
| --- | --- | --- | ---: |
| Drain 200 workers at once | `mass-drain` | No command took over 153 ms. | 115 ms (134) |
| Deploy 100,000 replicas | `large-deploy` | All started in 16.2 s; 377 MiB. | 130 ms (140) |
| One operator sends 40,000 commands/s | `flood` | About 85% of them are refused; 364 MiB. | 133 ms (142) |
| 10,000 tasks as real processes | `processes` | All started in 2.1 s; effect p99 116 ms. | |
| A region is cut off | `lost-region` | Effect p99 110 ms for the clients that were not cut off. | |

### Peers

Commit `9c3217f`, seeds 501 to 503, side by side over loopback, with 4 cores for each server: `bench/build && bin/quorate-bench --seed 501`.
[bench/README.md](../bench/README.md) says how each is tuned. A cell is the worst of three runs, then the range.

2,000 workers, 30,000 tasks and 400 scale commands/s for 15 s, with a timeout of 60 s after that:

| | Quorate, 4 managers | SwarmKit v2.1.3, 3 managers |
| --- | ---: | ---: |
| setup | 1.3 s (0.8 to 1.3) | 139.8 s (102.6 to 139.8) |
| ack p50 | 16.7 ms (6.5 to 16.7) | 8.7 s (1.0 to 8.7) |
| ack p99 | 54.3 ms (15.4 to 54.3) | 27.4 s (16.5 to 27.4) |
| effect p50 | 17.7 ms (6.8 to 17.7) | 16.5 s (6.5 to 16.5) |
| effect p99 | 58.2 ms (16.0 to 58.2) | 41.5 s (30.1 to 41.5) |
| commands acknowledged, of 6,000 | all | all |
| commands without effect at the timeout | 0 | 1 (0 to 1) |
| cores, busiest manager | 0.87 (0.75 to 0.87) | 2.01 (1.83 to 2.01) |
| cores, all managers | 3.44 (3.00 to 3.44) | 3.54 (3.15 to 3.54) |
| memory, largest manager | 330 MiB (308 to 330) | 1,038 MiB (1,021 to 1,038) |
| memory, all managers | 1,271 MiB (1,212 to 1,271) | 2,343 MiB (2,324 to 2,343) |

Ordering unsigned 200-byte payloads, with fsync. The peak is the best 5 s closed loop of 1,024, 4,096 and 16,384 clients:

| | Quorate core, 4 replicas | CometBFT v1.0.1, 4 validators | etcd v3.7.4, 3 members |
| --- | ---: | ---: | ---: |
| ack p50 at 400/s, ms | 6.0 (3.3 to 6.0) | 23.8 (19.7 to 23.8) | 2.3 (1.9 to 2.3) |
| ack p99 at 400/s, ms | 15.3 (5.7 to 15.3) | 65.5 (28.1 to 65.5) | 4.3 (3.2 to 4.3) |
| peak, thousand payloads/s | 409 (409 to 528) | 40.7 (40.7 to 44.9) | 41.2 (41.2 to 61.4) |
| clients at the peak | 16,384 | 16,384 | 4,096 |
| ack p50 at the peak, ms | 39 (30 to 39) | 384 (345 to 384) | 93 (64 to 93) |
| ack p99 at the peak, ms | 79 (59 to 79) | 603 (456 to 603) | 184 (102 to 184) |
| failed or unanswered, at 400/s or at the peak | 0 | 0 | 0 |

- 400 commands/s overloads SwarmKit, so its latencies are mostly queueing. It is not known whether its one command without effect is its own
  doing or the harness's.
- At 400/s, etcd acknowledged sooner than the core in every run. It runs without TLS. The core's clients are in its own processes, which favors the core.
- The vCPUs waited for the host 1 to 4% of the time, averaged over each run of all five systems. Quorate's p99 was lowest in the run
  with the least wait. In two runs of `rate=400` with almost none (commit `064f7fc`, 10 s), its effect p99 was 10.8 and 9.0 ms.

## After the reorganization

Commit `5ff5776`, 60 s, seeds 1311 to 1313, with at most 6 s of vCPU steal. At `ba684e9`, T1 was 131, 128 and 138 ms, and T2 70.5, 67.8 and 67.5 ms.

| scenario | effect p99 | slowest | commit gap | read p99 | cores | honest MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `manager-1-large-blocks.json` | 119.8, 130.8, 129.3 | 486, 231, 231 | 360, 78, 104 | 105, 90, 93 | 1.19, 1.28, 1.22 | 390, 437, 430 |
| `peak` | 68.3, 68.0, 70.8 | 100, 98, 108 | 33, 49, 45 | 88, 87, 87 | 1.31, 1.34, 1.35 | 353, 362, 357 |
| `packets` | 69.2, 76.2, 71.2 | 103, 96, 103 | 34, 50, 38 | 102, 103, 103 | 1.10, 1.17, 1.11 | 365, 371, 368 |

The gap of 360 ms in the first run is unexplained. `peak` delays bytes inside each manager's process and `packets` outside it, which accounts for about 0.2 core.
A profile of `peak` is flat: system calls 21%, the Go scheduler 13%, execution 12%, signature checks 8%, the journal 4% and snapshots 3%.

The fault matrix passed 129 of 129 cases at peak load and on the lossy network at `db25bbf`. A million schedules found [one fault](signing-journal.md#a-restart-at-the-end-of-a-rejoin)
there, and passed at `fe60adf`.
