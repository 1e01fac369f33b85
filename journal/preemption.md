# Priorities, preemption and GPUs

**Problem.** A critical service stayed pending behind a batch job, and no task could have a GPU. Services that use neither must not get slower.

## When the replica is assigned

The design assigned the replica in the block that stops its victims, and let the worker wait. Since then, a stopping task keeps its resources until its exit is confirmed. An early
assignment would overcommit the worker in the state, and need a new wait in the agent across services. Two other options were considered, and the last was built:

| option | why not |
| --- | --- |
| Only order the pending services by priority | If a replica needs two victims, the first victim's own replacement takes the first freed CPU. |
| A slot reservation of the whole demand | A missing replica has no slot. Beside the stopping victims it also overcommits the worker, so a restart there loses its room. |
| A **claim** that grows with each exit | It costs one more block, and the image is pulled after the exits instead of during them. |

## The search

The design kept sums for each priority and worker. Every start and stop of any task would update them, and a change of a priority would visit all tasks of the service. The search
reads a worker's tasks instead, within a budget. With a window of 256 workers, the best worker of one window could lose `normal` tasks while `low` ones run elsewhere, so there are two passes.
The choice between equal workers also considers the service's own replicas, because the lowest index alone put all of them on one worker.

`BenchmarkPreemptionStorm` has 5,000 full workers, a block with 10 scale commands every 25 ms, and 100 victims a second. The machine was shared, so the tails are noisy.

| | block time, median | p99 | CPU for each task change |
| --- | --- | --- | --- |
| Without preemption, 3 runs | 0.43 to 0.52 ms | 1.0 to 3.1 ms | 23 to 26 µs |
| A search in every block, 2 runs at a higher load (0.59 to 0.64 ms without) | 1.15 to 1.21 ms | not comparable | 53 µs |
| At the rate limit, one search in 200 ms, 3 runs | 0.62 to 0.69 ms | 1.7 to 2.4 ms | 30 to 31 µs |

The effect latency of a whole cluster during a storm was not measured.

## The cost to other services

`BenchmarkScaleCommands` ran on the commits before and after, alternately, 4 times each. The allocations are identical, and the CPU times overlap.

| commands in a block, workers | allocations in a block | µs of CPU for each change, before | after |
| --- | --- | --- | --- |
| 10, 2,000 | 556 | 20.1 to 23.2 | 17.7 to 27.4 |
| 10, 20,000 | 639 | 27.9 to 30.7 | 21.2 to 30.4 |
| 400, 2,000 | 6,979 | 19.7 to 22.8 | 19.1 to 24.1 |
| 400, 20,000 | 10,223 | 31.1 to 41.5 | 34.1 to 37.3 |

GPUs are a mask of each task, and no part of `Resources`, whose arithmetic every task change runs. A count alone would not do: two stopping tasks of one slot can hold different indexes.

## What failed

- The first search made room for one replica of a group that shares a new volume. The group did not fit, the victim returned, and the next sweep stopped it again. The random histories found that
  as a preemption without end. The search now asks the volume rules whether they would accept the worker.
- A slot keeps its count of exits after it has recovered. The rule against crash loops thus kept a healthy replica from preempting at a drain, until it also read the slot's cause.
- A `low` task in a crash loop is rarely running, and its slot's reservation kept the room. Reservations are victims too.
- The histories reported an overcommitted worker when the start of a task was confirmed before the exit of the predecessor for which it had waited. The checker counted both, and now omits that predecessor.

## The engine's device requests

There was no GPU to test with. In moby/moby at 21e3f5ed3f, `getRequestedDevicesIDs` rejects a `Count` beside `DeviceIDs`, and the driver `nvidia` passes the IDs to CDI or to `NVIDIA_VISIBLE_DEVICES`. Before commit 48038347d7,
a named driver also had to match the capabilities, so the request has `[[gpu]]`. Engine 20.10 without the toolkit responds with `could not select device driver "nvidia" with capabilities: [[gpu]]`, which a test expects.
