# What the fixes of feature level 4 cost at peak load

`scripts/measure peak` ran three times on each commit, alternately, on an otherwise idle machine with 32 AMD EPYC vCPUs. Every run applied all 24,000
commands. Each cell is the range of the three runs.

| figure | 0.3.0 (5f91c20) | 9e44d46e |
| --- | --- | --- |
| Effect latency, p50 (ms) | 50.2 to 50.4 | 50.2 to 50.4 |
| Effect latency, p99 (ms) | 66.9 to 67.2 | 67.0 to 67.3 |
| Read latency, p99 (ms) | 87.4 to 87.5 | 87.3 to 87.5 |
| Longest commit gap (ms) | 35 to 37 | 37 to 45 |
| Cores of the busiest manager | 1.10 to 1.15 | 1.09 to 1.17 |
| Resident memory of a manager (MiB) | 275 to 283 | 284 to 294 |

No scenario with faults or volumes was part of these runs.

The same measurement after the later fixes:

| figure | 0.3.0 (5f91c20) | 67f78c3e |
| --- | --- | --- |
| Effect latency, p50 (ms) | 50.1 to 54.2 | 50.3 to 50.4 |
| Effect latency, p99 (ms) | 67.2 to 76.2 | 67.0 to 67.4 |
| Read latency, p99 (ms) | 87.3 to 87.6 | 87.4 to 87.6 |
| Longest commit gap (ms) | 38 to 51 | 38 to 42 |
| Cores of the busiest manager | 1.07 to 1.16 | 1.14 to 1.16 |
| Resident memory of a manager (MiB) | 276 to 281 | 287 to 304 |

In the slowest run of 0.3.0, three managers complained about a late block.

And after all but three small fixes of the volume rules:

| figure | 0.3.0 (5f91c20) | 2e5cc573 |
| --- | --- | --- |
| Effect latency, p50 (ms) | 50.2 to 54.1 | 50.1 to 50.4 |
| Effect latency, p99 (ms) | 66.8 to 75.9 | 67.0 to 68.8 |
| Read latency, p99 (ms) | 87.4 | 87.3 to 88.0 |
| Longest commit gap (ms) | 36 to 51 | 36 to 48 |
| Cores of the busiest manager | 1.07 to 1.10 | 1.07 to 1.11 |
| Resident memory of a manager (MiB) | 276 to 292 | 289 to 301 |
