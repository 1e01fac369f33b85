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
their rate is now limited to five of the pacer's windows a second, about half of the link. That limit has not been measured on a saturated link.

At the full peak, `scripts/measure --seed N --duration 20s peak networks` on one 32-core AMD EPYC virtual machine gave, without and with networks:

| seed | effect p50, ms | effect p99, ms | a manager's cores | a manager's output, MB/s |
| --- | --- | --- | --- | --- |
| 1 | 50.3, 58.9 | 70.2, 92.5 | 1.38, 1.59 | 2.6, 7.7 |
| 2 | 51.6, 52.6 | 67.9, 69.8 | 1.35, 1.67 | 2.6, 7.8 |
| 3 | 59.3, 59.9 | 76.0, 75.7 | 1.44, 1.72 | 2.8, 8.6 |

The target is a rise of at most 5 ms, and the first pair missed it by far. The machine's CPUs waited 237, 18 and 153 s for their host during the three rounds, which may
explain that pair, but we have not shown it. The agents verified over 90,000 updates in each run. No run had a faulty manager.
