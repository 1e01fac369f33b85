# Routes on demand

[Routes](../docs/internals/routes.md) describes the result, and has the current figures.

## Problem

Every container worker fetched the route of every other one, and gave the kernel a WireGuard peer and a route for it. At 100,000 workers that is 8 MB for each and 800 GB in
all, and one worker that goes down costs 3 KB at each of the others. At 20,000 workers, that one change also took 0.5 s of CPU in every router. At 100,000 the router fails,
since wireguard-go has at most 65,536 peers. The lab's agents did not select the routes, so no figure included any of this.

A sender knows which routes it needs. The receiver does not: it needs the sender's key before the first packet, the kernel drops a handshake from an unknown key silently, and any
worker can send to an ingress port's task.

## Options

Only the last was built. The figures of the others are estimates, for a worker that sees 2,500 endpoints.

| option | flaw |
| --- | --- |
| All workers that share a network | One network that most services join, or one ingress port, makes that every worker again. |
| The state machine lists each worker's possible senders | The same sets, hashed in every block. Which names a task resolves on a large network is not in the state. |
| A grid of relays, with 632 fixed peers | It needs no agent, but a third worker sees the plaintext, and its failure breaks the traffic of others. |
| The sender subscribes to each route by name, and introduces itself (the first design) | A route's proof has about 1.2 KB, so the first fetch has 3 MB, and each poll 2,500 more queries, which is above the limit of a request. Every first connection needs both agents. |
| **The route travels in the endpoint, and only a sender that the receiver cannot see introduces itself** | 77 bytes more in each endpoint: 12% to 21% of a poll, and 119 MiB in a manager with a million tasks. |

The chosen design changes no proof and no query. Its main gain was not planned: endpoints include the tasks that are not ready, so two workers on a small network list each other, and
the common case keeps the promises of a full mesh.

## Decisions

**The state holds the layout, and it changes once.** The first design let `/routes` become too large by its leaf count, which old provers do not know, and which flaps at the threshold. With a stored
setting, `/routes` shrinks to one leaf, so a new worker learns the layout from the selection that it makes anyway. Smaller fleets keep their bytes and hashes. An administrator can change early,
which is also how tests get the layout on three machines. Routes in all endpoints at every size would have needed no switch, but would cost every fleet the 77 bytes.

**A scan spreads the change over blocks.** It was one block at first ([NET-61](bugs/net-61-change-of-layout-in-one-block.md)). With a budget of 2,048 routes and endpoints,
the longest block at 100,000 workers fell from 5.8 s to 30 ms, and the total rose to 7.9 s. Each figure is of one run on a busy machine.

**The threshold is 4,096, not 2,048.** At 2,000 workers the new layout was worse in all but the changes of routes: 1,431 peers instead of 1,999, a larger first fetch, and 72 instead of 25 ms for a busy poll. At 4,096 the first
fetch has 241 instead of 378 KB, and the change takes 0.2 s.

**A route has neither subnets nor the worker's liveness.** A change of the address range, or the loss of a region, would otherwise rewrite up to a million endpoints in one block. Workers compute the subnets from the index, and take a lost task
for a worker that is down. A change of a worker's address or tunnel does rewrite its endpoints at once. That is bounded by 128 conditions in a report and 1,021 tasks on a worker, and not by the block's budget.

**Held routes are fetched again, not subscribed to.** A query in each poll costs about 90 bytes a second for each route, and a proof once a minute about 20. A request also holds only 2,048 queries. The price is that a removed worker
keeps such a tunnel for a minute.

**Introductions use the tunnel's port.** A port of their own would work in every test, and fail behind a firewall on the day that the fleet passes the threshold. A relay through the managers would put state into them and their
concentrators. A MAC under the two tunnel keys can be checked only after the fetch, which is the cost to be avoided, so a token from the receiver's key keeps outsiders away instead.

**Idle peers are not probed.** A full mesh probes three peers in any case, and all of up to 64. With one ingress port of three tasks, every worker would have introduced itself to those three.

**Closed connections keep only a sender's route.** If they counted for every route, each replaced endpoint that a task had used would cost fetches for two more minutes. If they never counted, a sender with a stopped agent
and short connections would lose its route.

**The state names a copied tunnel key.** The agent first concluded that from the absence of its own route. In a mass join, the route can take longer than the 3 s after which a problem is reported.

## Trials

On five real workers in network namespaces, a first request through an ingress port took 0.21, 0.23 and 0.39 s with wireguard-go, 1.01 and 1.02 s with VXLAN, and about 2 ms afterwards. A client that sent all the time lost no
request to the change of layout, of the tunnel or of the address range.

With the threshold at 0, 11 of the 13 tests of networks on real containers passed, including the example stack without agents and without managers. `TestWorkerReportsWhatItCannotRepair` fails there by design, because
an idle worker does not probe. The other one found [NET-51](bugs/net-51-change-during-a-repair.md). That run moved the machines out of 10.64.0.0/10, and accepted a worker without peers that has no tunnel device. The router cannot
tell the subnet of an unknown worker from a host in the range, and must not send a task's packet to the machine's gateway in plaintext.

## What remains

- The router rewrites its peers as a whole, so a poll that changes any costs about 40 ms more at 2,500 peers. A quarter of the profile is the dump of the kernel's routes. A full mesh rarely changes its peers, and this layout does at most polls of a busy fleet.
- Every worker lists the workers behind every ingress port, as it follows all of their endpoints.
- The lab's tasks send no packets, so its figures have no introductions.
- The kernel's WireGuard has not been tried with introductions.
