# The lab: delay, effect latency and what the checker trusts

All figures come from a 32-core virtual machine that other builds and tests were using at the same time (load average 6 to
50). They compare options; they are not the product's figures.

## Adding delay

**Problem.** The reference network needs 10 to 30 ms in each direction on 8,000 to 40,000 connections, inside
unprivileged processes, with an error that is small beside a 15 ms target.

| option | result |
| --- | --- |
| Go timers | In an idle process, `time.Sleep` was late by 630 us (p50) and 1,137 us (p99): the runtime sleeps in `epoll_wait`, whose timeout counts milliseconds. |
| A timerfd in Go's poller | Late by 92 us and 342 us (`go test -bench Lateness ./internal/verify/lab/clock`). Chosen, also for the open-loop schedule, where lateness counts as latency. |
| Sleeping inside `Read` | Not built. Data that arrives during the sleep would be stamped at the next `Read`, up to one whole delay late. Each connection has a goroutine that stamps arrivals instead, and borrows a buffer only for the system call. |
| A proxy process | Not built: it doubles the sockets and system calls. |

A link's delay is constant, so segments fall due in arrival order: a FIFO queue and one timerfd serve any number of
connections, with no heap. The dialer delays both directions, so a manager's listener is the production one. A link with no
delay and no partition in the trace is a plain socket.

`BenchmarkDelayError` gives the excess over a 40 ms round trip, the loopback round trip itself included: 594 us (p50) and
790 us (p99) for one connection. It is never negative, so it errs against the product, and we do not subtract it. With 2,000
connections and 50,000 round trips a second in one process, the excess was 1.2 ms (p50) and 26 to 33 ms (p99).

**Wrong guess:** that the tail came from too few queue goroutines. With 4, 16 and 64 queues for each delay, p99 was 30 and
33, 25 and 42, and 30 and 34 ms. With `GOGC=off` it was 6 ms. A collection holds up every agent of a process at once, which
separate machines would never see, so the fleet and replay parts run with `GOGC=400`. Its gain on a whole run was not
measurable on the busy machine. Managers keep the product's setting.

**Open:** on one machine, all agents share the managers' disk. `--worker-directory` moves them. Two comparisons with
`/dev/shm` showed no gain, but both were swamped by other load, so the default keeps every fsync real.

## Effect latency

**Problem.** A worker knows task IDs, not commands, and asking one manager for the link would trust it.

Each manager part records the task changes of each block with their causes, and the checker uses a block only if two
managers' digests agree. Three cases needed a definition:

- **Superseded changes.** If a task is added and removed before its worker sees it, the driver gets no call. Dropping such
  changes would hide exactly the slow workers; counting them as infinite would fail a correct system. They take effect when
  the worker acts on an assignment at or past the removal, which needed the agent's `OnOrder` hook. One peak run had 2 among
  60,972 changes.
- **Coalesced commands.** "Scale to 10" and "scale to 7" in one block give two starts, both attributed to the first. The second
  would count with its ack latency, so each command waits for all changes of its service in its block.
- **Cut-off endpoints.** An unanswered command overlaps every later fault, so "overlaps a fault" would excuse it. A fault
  excuses only what began at most 1 s before it.

## Linearizability

Receipts give the total order of writes, so the model's state is a position in a service's list of writes, and porcupine
searches only over reads. That was not enough: on an overloaded run with second-long latencies, three searches hit their 5 s
timeout and the check took 19.8 s. A read that matches one state has a known position too, so such reads joined the fixed
sequence, and the same history took 1.5 s with no timeout. Porcupine's memory is quadratic in the operations, so it gets segments of 1,000, which share a read. A
direct check of each read against the acknowledged writes has no segments and no timeout, and so P3 does not depend on the
search. A read's height is not used: the client returns the highest certificate that it saw, which can be above the state read.

## Causes of moves

The first rule was that a stop attributed to a drain must be on the drained worker. The first peak run broke it once in
60,972 changes: worker A is drained, the replacement goes to B, B is drained one block later, and the stop on A bears B's
drain. A partition produced the same chain from an eviction. The rule now requires both that the named cause is real and
that the stopped task's own worker was drained or hit by a fault.

That partition also showed a weakness of the product. Evictions are rate-limited, and until its turn a silent worker still
looks schedulable. Spreading over regions then prefers the lost region, so replacements were placed on other silent workers
and evicted again.

## Parts and clocks

`run` starts the same `manager`, `fleet` and `replay` commands that run on separate machines. It sends each the whole set of
faults in force on standard input, instead of start and stop events, so a restarted part needs no replay; and the end of that
pipe ends the part, even if `run` gets SIGKILL. Faults first followed a manager's index, so the newcomer that replaced a
partitioned manager would have been partitioned too. They now follow the member.

Offsets between machines come from UDP probes on `CLOCK_MONOTONIC`. The provable error is half a round trip, 30 ms across
the reference network, and the order checks allow for all of it. Latencies assume equal delays in both directions.

## History size

The files are gob streams with time differences. A 60 s peak run with three faults and `--receipt-interval 100` compressed to
1.8 MB for each manager, 1.8 MB for the fleet and 1.2 MB for the clients. With every receipt, the clients' file of a 20 s run
was 1.8 MB, because hashes and signatures do not compress.
