# The cost of the rules of level 6

`quorate-lab execute --workers 19600 --tasks 300000 --rate 4000 --duration 30s` ran four times for each commit, alternately and after one warm-up, on an otherwise idle
virtual machine with 32 AMD EPYC cores. Each cluster had its commit's newest level. The workload has no volumes, jobs or quotas.

| Measure | 1a39c0b6 (0.5.0) | 59c01243 |
| --- | ---: | ---: |
| Serial time of a command, each run | 53.3, 55.1, 50.4, 61.4 µs | 54.5, 55.5, 50.0, 70.1 µs |
| The median of those | 54.2 µs | 55.0 µs |
| Bytes allocated for a command | 17,600 to 17,800 | 18,200 to 18,300 |
| Live heap | 197 to 198 MiB | 208 MiB |
| Median wall time, with the setup | 20.6 s | 21.6 s |

The difference in a command's time is smaller than that between runs. The heap is 5% larger, which has not been profiled; a task's record has grown by 8 bytes for
[standby tasks](move-transaction.md).

## The main job

`scripts/measure --seed 31007 --duration 40s byzantine:manager:2:strategy:examples/strategies/manager-2-padded-chain.json@0s+40s` ran three times for each commit, alternately, on an otherwise idle virtual machine with 32 AMD EPYC cores.
The host withheld CPU time in the first two runs of 0.5.0 and the first of the other commit. All 16,000 commands applied in each run.

| Measure | 1a39c0b6 (0.5.0) | 3f5dc69d |
| --- | ---: | ---: |
| Effect p99, ms | 119.8, 111.7, 114.8 | 116.7, 103.6, 108.9 |
| Slowest command, ms | 464, 421, 445 | 428, 303, 397 |
| A manager's cores | 1.46, 1.42, 1.27 | 1.30, 1.09, 1.15 |
