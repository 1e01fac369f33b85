# Measurements that left the manual

## Problem

Four pages of the manual each ended with a table of costs. Each table was taken once, when its component was written, on a machine that
other jobs were loading, and none was measured again after later changes to the code. A reader could not tell them from the current figures in
[Performance](../docs/performance.md).

## Options

| option | result |
| --- | --- |
| Measure them again and keep them in the manual | Not done. They describe internals that an operator does not act on, and each would be one more table to keep current. |
| Delete them | They are the only record of the scheduler's and the process driver's costs, and show the order of magnitude that a regression would leave. |
| Move them here with their commands | Chosen. |

The figures below are therefore indications for the code of their time. Package paths and benchmark names may have changed since.

## The scheduler and the orchestrator

```
GOMAXPROCS=4 go test ./internal/state/fleet -run '^$' -bench . -benchtime 0.7s
```

The ranges cover three runs on a 32-core AMD EPYC virtual machine under other load (load average 20 to 48). The fleet has 15
tasks per worker, in 2,737 or 22,308 services of heavy-tailed sizes. Times are those of the executing goroutine, and include
hashing and the status update that confirms each change. Garbage collection on other cores adds up to half as much again.

| benchmark | 2,000 workers | 20,000 workers |
| --- | --- | --- |
| Block of 10 Zipf-distributed scale commands (about 24 task changes) | 0.32 to 0.34 ms | 0.45 to 0.61 ms |
| The same beside 10,000 unschedulable services | 0.29 to 0.34 ms | 0.50 to 0.67 ms |
| Block of 400 scale commands (470 or 610 task changes) | 4.6 to 6.0 ms | 10 to 15 ms |
| All tasks from nothing | 0.18 to 0.24 s in 29 blocks | 2.9 to 3.9 s in 255 blocks |
| Deploy of 100,000 replicas | 0.8 to 1.1 s in 154 blocks | 0.8 to 1.2 s in 126 blocks |
| Loss of a quarter of the workers: p99 block | 4.0 to 4.7 ms | 13 to 14 ms |
| Drain of 200 workers in one block: longest block | 33 to 44 ms | 68 to 73 ms |
| Heap of one version; with 300 versions of 400 commands each | 15 MiB; 109 to 136 MiB | 121 to 127 MiB; 442 to 445 MiB |
| Snapshot: size; write; read | 3.8 MiB; 20 to 33 ms; 90 to 127 ms | 37 MiB; 0.4 s; 1.3 to 1.8 s |

A service's first placement in a block reads one machine word for every 64 workers in each spread group that ties: about
5 µs at 2,000 workers and 30 µs at 20,000. Spreading over a label with many values adds a step for each value.

### Other commands beside a large job

```sh
scripts/measure --duration 25s peak lost-region mass-drain large-deploy large-deploy,worker-tmpfs flood
```

Each scenario adds one job to peak load on the reference network. The figures are single runs of 12 to 25 s, on the same
machine while it was shared with other work (load average 25 to 200).

| job | effect p99 of the other commands | in their worst second |
| --- | --- | --- |
| None | 123 ms | 141 ms |
| Partition of a region: 500 workers and a manager | 119 ms | 256 ms |
| Drain of 200 workers at once | 134 and 188 ms | 184 and 268 ms |
| Deploy of 100,000 replicas, which takes 15 to 25 s; the workers' directories on tmpfs | 168 and 205 ms | 192 and 243 ms |
| The same with all 2,000 workers syncing to the managers' disk | 267 and 357 ms | 332 and 420 ms |
| One operator offers 40,000 commands/s, of which about 5,300 apply | 136 and 150 ms | 148 and 176 ms |

## The worker

Measured on a shared 32-core AMD EPYC virtual machine with ext4 and Go 1.26.

| operation | cost | command |
| --- | --- | --- |
| Verify an order of 15 tasks; drop a later copy | 128 to 143 us; 6 to 7 us | `go test ./internal/worker -run '^$' -bench AcceptOrder -count 3` |
| Start a sleeping task, fsync included (mean of 15,000) | 1.4 ms | `go test ./internal/worker/driver/process -run '^$' -bench Sleeping -benchtime 15000x` |
| Run 15,000 tasks | 21 threads, 12 descriptors | the same |
| Adopt them after a restart; stop them | 1.2 s and one descriptor each; 1.1 s | the same |

## The Go client

`go test ./client -run '^$' -bench . -benchtime 2s -count 3`, on a 32-core AMD EPYC virtual machine that other jobs kept busy. The
cluster rows have four managers, 40 workers and 30,000 tasks in the benchmark's process, on loopback, with fsync and no other load
on the cluster. Ranges cover three runs.

| Measure | Result |
| --- | --- |
| `GetService`, p50 / p99 | 0.42 to 0.43 / 0.83 to 0.85 ms |
| `ListTasks` of 30,000 tasks, p50 / slowest | 57 to 61 / 72 to 79 ms |
| One client with 1,024 commands in flight, none of which changes a task | 20,800 to 28,400 commands/s |
| One block's 64 receipts: the first copy; each later copy (`-cpu 1`) | 238 to 249 µs; 26 to 39 µs |

## Restarts, backup and restore at peak load

One run with 2,000 workers, 30,000 tasks and 400 commands/s on the [reference network](../docs/internals/lab.md#traces), on a 32-core AMD EPYC
virtual machine that was busy with other jobs:

| Procedure | Result |
| --- | --- |
| SIGKILL and restart of each manager in turn | 24,000 of 24,000 commands applied. The longest commit gap was 202 ms, and each manager was ready 1.2 to 2.9 s after its start. |
| `backup create` meanwhile | 0.24 s, 5.1 MiB |
| `backup restore` of that file, with the start of four managers | 1.4 s |

```sh
quorate-lab generate t.jsonl.gz --fault kill:manager:0@10s+1s --fault kill:manager:1@20s+1s \
    --fault kill:manager:2@30s+1s --fault kill:manager:3@40s+1s
quorate-lab run t.jsonl.gz --no-pin --output-directory out &
quorate --config out/plan/cluster/admin.yaml backup create peak.backup      # after stage=run
```
