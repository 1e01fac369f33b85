# Certified endpoints that do not slow orders

The mechanism is in [docs/service-networks.md](../docs/internals/data-path.md#how-it-works).

## Problem

A worker must verify endpoints by certificate, or one manager could redirect traffic. The busiest service of the peak workload gets dozens of commands
a second. If every worker consumes it, each of those changes concerns all 2,000 workers, where its orders concern a few.

## Options

The first three were rejected by calculation, and not built.

| option | cost |
| --- | --- |
| Endpoints in each consumer's assignment | Every change of that service hashes 2,000 assignments inside the block's execution, and queues 2,000 orders in front of the next command's. |
| One leaf for each service, pushed to its consumers | A change hashes and sends the whole list, four times over, and the managers must track who consumes what. |
| One leaf for each network | The same, and a network that all services share is sent whole to every worker. |
| **Nested Merkle tries, polled** | A change hashes one path, whatever the number of consumers. Messages are bounded by two a second for each worker, whatever the rate of change, and each goes to one manager. |

Polling leaves a manager without state for a worker's copy. A node carries the height of its last change, unhashed, and a proof refers to older nodes instead of
repeating them. When that guess is wrong, because an old node has entered the selection, the worker asks again without a base. This one fallback also
covers snapshots, which lose the heights, and new epochs, which may repeat them.

Branches hash their number of leaves, so the verifier itself decides that a network is too large to receive, or which subset of a large service is its own. A manager
can choose neither. The first version dropped a network's addresses when it grew past the limit, and waited for new queries, which a client with a cached
address never sends. The resolver now records every name that it has answered, and the worker keeps the last whole copy until those names have arrived.

The interval of 0.5 s follows from the stop delay of 2 s: a faulty manager wastes one turn, and the next response must still arrive before the old task stops.

## Measurements

`scripts/measure networks` puts five services on each network, and all of them on one more, where every task consumes the busiest service. Its agents fetch and
verify each update. They do not store it (`KeepsEndpointsInMemory`), because up to 4,000 fsyncs a second, which real workers spread over 2,000 disks, would fall on the managers' disk.

At a fifth of the peak (400 workers, 80 commands/s, one run of 10 s), a manager sent 867 KB/s of directory updates, and its orders grew from 169 to 211 KB/s.
Most of an update is probably the path to each changed network, so sharing paths between the proofs of one update is
the next gain. Updates bypass the pacer's window, so that they never queue in front of an order. On a slow link they could then fill it, so
their rate is now limited to five of the pacer's windows a second, about half of the link. That limit has not been measured on a saturated link, and was [too low for a large fleet](bugs/net-43-directory-rate.md).

At the full peak, `scripts/measure --seed N --duration 20s peak networks` on one 32-core AMD EPYC virtual machine gave, without and with networks:

| seed | effect p50, ms | effect p99, ms | a manager's cores | a manager's output, MB/s |
| --- | --- | --- | --- | --- |
| 1 | 50.3, 58.9 | 70.2, 92.5 | 1.38, 1.59 | 2.6, 7.7 |
| 2 | 51.6, 52.6 | 67.9, 69.8 | 1.35, 1.67 | 2.6, 7.8 |
| 3 | 59.3, 59.9 | 76.0, 75.7 | 1.44, 1.72 | 2.8, 8.6 |

The target is a rise of at most 5 ms, and the first pair missed it by far. The machine's CPUs waited 237, 18 and 153 s for their host during the three rounds, which may
explain that pair, but we have not shown it. The agents verified over 90,000 updates in each run. No run had a faulty manager.

## The cost of a poll in a large fleet

At five times the fleet, networks raised the effect p99 to 550 to 675 ms. A worker polls twice a second, so each manager gets 10,000 polls a second at 20,000
workers. There a poll has 17 queries in 608 bytes, of which 7.7 are outdated, and their proofs take 5.4 KB. Paths to the networks are 3.4 KB of that.

The figures are CPU time for each poll, from profiles of `quorate-lab run` with 1,000 workers and 400 commands/s (`--services-per-network 5`) on a busy
32-core Xeon, one run each. "Offline" means the polls of 2,000 of 20,000 workers against an executed trace. `BenchmarkPoll` shows the cost without cache misses.

| change | before | after |
| --- | --- | --- |
| The verifier follows its copy beside the proof, instead of indexing the whole copy for each proof | agent 875 µs | 540 µs |
| The manager lists the outdated queries once, and starts no goroutine or timer for a small response | manager 175 µs | 110 µs |
| Responses reuse their memory, and a node's hot fields are adjacent | 15 KB of garbage; offline 94 µs | 80 bytes; offline 61 µs, and no change in the profile |
| The agent writes its durable file at 32 KiB/s, or every 30 s | the routes of all workers twice a second | not in the lab, whose agents store nothing |

The proofs did not change: in 30,000 random changes they were identical to those of 0.4.0, and each release verified the other's.

**The roofline.** With all nodes in the cache, the manager needs 17 µs. The rest is cache misses on about 400 nodes. The agent needs 145 µs for three
signatures and 96 µs for the proofs, so 0.5 core for 1,000 agents is the floor of the lab. A real agent spends 0.1% of a core.

**A wrong guess.** The stream's own goroutine built small responses at first. Behind a concentrator that is one goroutine for all workers, whose heartbeats would
have waited behind up to a core of proofs. A pool of builders on half of the processors now takes the requests.

### Five times the fleet on one machine

Three alternating runs of 12 s on a quiet 32-core AMD EPYC, seed 4611, `--multiple 5 --services-per-network 5`. The second commit had the allowance of NET-43 without its backoff.

| commit | endpoint updates | a manager's directory, MB/s | its cores | the agents' cores | effect p99, ms |
| --- | --- | --- | --- | --- | --- |
| 5724338a | 79,000 to 97,000 | up to 10.6, which is its limit | 2.9 to 3.1 | 14 | 434, 566, 4,240 |
| 73ec3201 | 382,000 to 427,000 | 22 to 29 | 2.6 to 3.0 | 14.5 | 1,166, 3,023, 10,104 |

Both saturate the agents' processors, so neither shows the product's latency. The earlier figures were low because three quarters of the updates were never sent. The worst run of the
second commit had five violations, whose text was not kept. The target of 150 ms has not been shown, and needs separate machines with at least 2.5 cores for 1,000 agents (estimated).

### Not built

The shares were counted offline at 20,000 workers.

| option | gain | why not |
| --- | --- | --- |
| One path for all proofs of an update | 19% of the bytes | A second proof format. The shared nodes are those in the cache, so the manager would save little time. |
| A digest of only the worker's subset of a large service | 25% of the proofs, 20% of the bytes | The manager would compute it for most queries, at an estimated 20 µs to save 11. |
| Sharing the proofs of one block between workers | 31% are identical | Whether two are identical depends on their base heights and subsets, so a lookup costs much of the walk. |
| Serving a version that is up to 100 ms old, with shared paths | 88% of the paths repeat | Every endpoint would be that much older. |
| Reusing a verified certificate | next to none | At 250 blocks a second, a poll rarely has the block of the worker's last assignment update. Sharing between the agents of a lab process would only falsify the lab. |
| Verifying the three signatures as a batch | 47 to 58 µs each become 45 to 50 | Within the noise. |
| Polling one manager until it fails | none | Each poll already goes to one manager. Silence means "no change", so only the rotation bounds what a faulty one withholds. |

### The limit

At 100,000 workers a manager would spend 3 to 5 cores and 270 MB/s on polls (extrapolated), so concentrators must then build the proofs. [They now do.](directory-replica.md)
