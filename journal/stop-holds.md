# Holding the stop signal

[Workers](../docs/internals/workers.md#stopping-a-task) describes the result.

## Problem

The stop delay was a timer of 2 s, but a worker keeps its lease with replies that take up to 4 s. With 3 s, 5 to 7% of its requests failed during
start-first updates and a drain ([NET-43](bugs/net-43-directory-rate.md)). Two thirds of them went to a service whose only known task had stopped, which no choice among targets can prevent.

## Options

Only the last was built. The first was tried with an explicit stop delay of 6 s, which failed no request.

| option | flaw |
| --- | --- |
| A longer timer for every task | Each batch of an update takes 8 s longer, also on three timely machines. |
| A probe states the height of its sender's directory | A worker has no single height, and a manager sends nothing while nothing changes. A right height needs a proof in every poll. |
| A probe names the receiver's tasks that its sender still uses | The absence of a probe releases the stop. An idle sender, a starved agent and an agent of 0.5.0 all look like senders that have learned. The resolver also needs a channel to the agent. |
| **The stopping task's worker asks every peer's resolver, and only a response releases the stop** | It cannot ask a large fleet, which therefore waits for the timeout. |

## Decisions

**The resolver responds, not the agent.** Its records follow the kernel's table, so the response describes what connections do, however late or dead the agent is.

**A peer that does not know the task confirms only once the task is 5 s old.** A late peer would otherwise learn of a short-lived task after its exit. For the same reason, a peer that awaits the
first copy of a selection confirms nothing.

**The timeout is 10 s.** With routes on demand, a late sender learns of the replacement after up to 5 s, and a late receiver then needs as long for the sender's route. The sender falls back to the old task meanwhile.
The 99th percentile at 100,000 workers was 5.4 s.

**Only the default is extended.** An explicit `stop_delay` stays exact, so an operator of a large fleet can still choose speed.

**The hold needs level 6.** The managers' timers then allow for it. Fences that end with time exist only up to level 4, so no writer is held past one. A removed worker holds nothing.

**A task without a listening socket is not held.** Every service of a stack has a network, so the spec does not show which ones are only clients.

## Results

One task moves start-first from one container worker to another, and a third without tasks forwards 25 requests a second to its ingress port. A late worker gets the managers' data after 3 s. An idle sender gets its first request
2.2 s after the replacement listens. Each cell has the failed requests, and the time from the replacement's start to the stop signal. These are single runs on a busy machine.

| routes | late worker | before | after |
| --- | --- | --- | --- |
| Full mesh | none | 0; 2.1 s | 0; 2.1 s |
| Full mesh | the idle sender | 21; 2.1 s | 0; 4.5 s |
| Full mesh | the replacement's | not run | 0; 5.0 s |
| On demand | the idle sender | 23; 2.1 s | 0; 10.1 s |
| On demand | the replacement's | 20; 2.1 s | 0; 10.1 s |
| On demand | both, and the sender is idle | not run | 0; 10.1 s |

With routes on demand and a late worker of the replacement, the slowest request took 2.1 s, because the sender first had to find that worker unreachable.

## What updates lose

A stop-first update of four replicas on three timely container workers, one batch each, took 12.0 s before, 11.9 s in a full mesh, and 43.4 s with routes on demand. The removal of a task that only sends took 2.2 to 2.4 s in all three (one run each).

- With routes on demand, or above 65 container workers, each stop of a listening task takes 10 s instead of 2 s. A rollout of ten batches takes 80 s longer. A higher `parallelism` or an explicit `stop_delay` regains that.
- In a smaller full mesh, the same holds while one worker is silent and not yet down, or runs release 0.5.0.
- A task that is stopped within 5 s of becoming healthy can wait until it is 6 s old.

Every worker also writes the records from which its resolver responds. In three alternating runs of `BenchmarkRoutes/20000/demand`, a poll that replaces 20 endpoints took 96 to 110 ms of CPU with them and 91 to 106 ms without, and the first write 593 to 713 ms and 485 to 541 ms.
