# Offline restarts, and a region's return

**Problem.** On real processes behind an emulated WAN, a container that crashed in an isolated depot stayed down until the WAN returned. An outage of 20 s
turned 6/6/6/6 replicas into 0/8/8/8 for good, and restarted the depot's global tasks.

## Who restarts

| Option | Result |
| --- | --- |
| Every task restarts without a lease | Rejected without building it: it breaks P2 for services that did not ask. |
| The policy is a field of `TaskSpec` | Rejected: a change of it would replace every task. It is in `AssignedTask`, and a budgeted scan updates running tasks. |
| The driver restarts the same container, and keeps the secret files | Not built. The gate, its durable record and both ledgers assume one run for each container or process, so each driver would need a second life cycle. It would survive a restart of the agent. |
| The agent calls `Remove`, `Prepare` and `Start` again | Chosen. Every driver already supports that sequence. The agent keeps the secret values in its locked memory, so an agent that restarts during an outage restarts nothing. |

The docker driver needed two additions: the ID of the earlier run's image, because a tag may have moved and the registry is probably unreachable, and a log that continues.

## When an exit is sent

An exit that two managers have is final, and hands volumes over. The first 6 s of an outage still have a lease, so "send under a lease" would leave a database
down that crashes in them. The agent instead withholds the end of a run until three managers have responded to a later heartbeat. That delays the report by
up to 0.3 s, against a default restart delay of 5 s. The first version counted a heartbeat of the same instant as later, which the test in virtual time caught.

The design withheld only the exits of writers. Withholding all has one path, and the task keeps its ID. A failed health check is withheld too, because the
managers cannot take it back. A task whose exit was sent blocks every start on its worker until it has stopped, which avoids an account of ports and memory in the agent.

## When replicas move back

A table of regions would have to wake every service at a return. Instead, each service with a loss has a timer of 5 minutes, and a worker records its last return.
The return of a worker then visits no service, and the timer adds no delay, because its period equals the time for which the target must be up.

A rebalance visits slots in order. Under the rule "another region has two more", that can end at 6/4/6/8, so each move takes its task from the fullest region.
The timer first counted as unfinished work, so a cluster with a dead region never converged; four existing tests showed that.

## The return of 25,000 workers

The first worker that returned cancelled the evictions of all its peers in one block, without a budget. In `BenchmarkReturnOfLargeRegion`, on a machine with a load
average above 30, that block took 317 ms. From level 5 the search has a cursor, and cancels at most 256 evictions in a block. The slowest block then took 58 ms and 13 ms in two runs. In the second, the median was 3.0 ms, and 6.5 ms for the blocks that move replicas back.

The two traces of `docs/internals/lab.md` ran once each at peak load, without pinning, on a machine with a load average of 30 to 90. Neither had a violation, in about
8,190 offline restarts and 450 to 490 runs of writers. The goal of an effect p99 below 150 ms during the return was missed, and these runs cannot tell the product from the load:

| Cut off | p99 of a typical second in the outage | p99 of the seconds after the return |
| --- | --- | --- |
| the region with its manager | 210 ms | 1,539, 1,674, 996, 888, 210 ms |
| its workers, beside `forge-restarts` | 230 ms | 1,097, 754, 325, 237, 180 ms |
