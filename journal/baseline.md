# The baseline

Commit `3f84250` is the baseline: the first that builds with the whole path from a signed command to a task, and with the lab that
measures it. It uses gRPC, reports every 20 ms, and has the first leader policy.

```sh
git worktree add ../baseline 3f84250 && (cd ../baseline && go build -o bin/ ./cmd/quorate-lab)
scripts/measure --lab ../baseline/bin/quorate-lab --seed 201 --duration 20s byzantine:manager:2:slow@5s
```

On 32-core AMD EPYC virtual machines, with the `memory` driver. Latencies are effect p50/p99 in ms. No run had a violation.

| scenario | duration | baseline | cores | MiB |
| --- | ---: | --- | --- | --- |
| `byzantine:manager:2:slow@5s` | 20 s | 99/169, 100/183, 101/182 | 0.82 to 0.93 | 323 to 325 |
| `peak` | 15 s | 78/120 | 0.72 | 296 |
| `no-delay` | 10 s | 5.7/14.7, 5.7/15.5, 5.7/15.0 | 1.25 to 1.34 | 285 to 294 |
| `processes` (10,000 real processes) | 10 s | 83/126 | | |
| `kill:manager:1@20s+10s`, on a saturated machine | 60 s | 138/499; all 24,000 applied | 0.65 | 347 |
| `rate=15000` | 8 s | p50 150; 2,379 of 120,000 refused | 2.85 | 487 |

For a long time, later work barely changed the latency with a `slow` liar: 160 to 184 ms over 60 s, against 167 to 188 ms over the baseline's shorter runs.
[Pushing shares](pushed-shares.md) was the main change after that. Over three alternating runs of 60 s, commit `03ebdb4` has 153 to 158 ms against 165 to 177.

Two figures are worse than the baseline's. Memory is about 30 MiB higher, since the heap [grows further between collections](manager.md). Starting 30,000 tasks on
the reference network takes 1.9 s and not 1.2; I did not isolate why, and suspect the [budget of a block](bulk-load.md).
