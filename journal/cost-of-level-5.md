# The cost of feature level 5 for the main job

Level 5 changed volumes, reservations, jobs and task IDs, all of which lie on the path of a deploy. No speed work came with it, so the question was only whether it
had slowed that path.

**Method.** Release 0.4.0 (b72cdbf0) and 4bc7088e ran alternately, three times each, on an otherwise idle 32-core AMD EPYC machine. Each run had 10,000 commands, and the
lab found no violation.

```sh
quorate-lab generate peak.jsonl.gz --seed 9109 --duration 25s --fault byzantine:manager:2:slow@8s
quorate-lab run peak.jsonl.gz --report report.json
```

| commit | effect p50, ms | effect p99, ms | longest effect, ms |
| --- | --- | --- | --- |
| b72cdbf0 | 68.0, 67.9, 68.0 | 101.9, 101.1, 103.0 | 179, 158, 171 |
| 4bc7088e | 68.2, 68.0, 67.9 | 102.8, 102.9, 100.5 | 187, 177, 145 |

There is no measurable difference. This is one strategy of a faulty manager, not the worst, and its tasks have no volumes. [Volumes as objects](volume-objects.md) has their cost.
