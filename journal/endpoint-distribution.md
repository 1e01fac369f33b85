# Certified endpoints that do not slow orders

The mechanism is in [docs/service-networks.md](../docs/service-networks.md#how-it-works).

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
