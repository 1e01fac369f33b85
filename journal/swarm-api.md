# A verified, read-only part of Swarm's API

## The problem

Traefik and Prometheus discover Swarm's services through the engine's socket, and a worker's engine knows none of Quorate's. Both should work unmodified. A route
decides who receives a host's requests, so no single manager may state one. 64 proxies that poll 30,000 tasks must not slow commands.

## Where the proof comes from

| option | verdict |
| --- | --- |
| Put labels and all tasks into the directory's Merkle trie | Not built. Every block would hash them in every cluster, also one without a proxy, and proofs have at most 64 endpoints of a service. |
| Let the agent run the client's paged queries | Not built. They need an operator's key, return environments, and repeat the whole result at each poll. |
| Ask each manager for the digest of its newest state | Not built. Under a steady load no two agree, and a lagging manager with a faulty one could undo a route. |
| Two equal digests at one rising height, and content by hash | Chosen. It adds nothing to blocks or snapshots. |

Two statements suffice, and need no certificate: an honest manager responds only from a committed height. A height must be higher than the last one, so that the age
of a view rises when commits stop, although the managers still respond.

Sharing one height among all proxies for 500 ms would bound the builds by the number of distinct views. It was dropped on paper, because a manager under load retains a state for only 500 ms, and the
confirmation would then miss it. One builder for each set of networks gives most of that gain. It compares the pointers of the services with those of its last
view, which cuts 56 ms to 0.3 ms for an unchanged view of 30,000 tasks, and to 1.0 ms after one change. The [manual](../docs/internals/swarm-api.md#cost) has the method.

## Departures from the first design

- **A view has only the workers of its tasks,** instead of all. Traefik asks only for those, and Prometheus uses the others only in `role: nodes`. All workers would be
  about 40 bytes each in every view, and would show a tenant the whole fleet.
- **No limit of 64 tasks in the scheduler.** It would not bound the cost, which depends on the size of the views, and would leave a global proxy pending on most of 100 workers.
  A rate of processor time and of bytes bounds it instead.
- **A process for each task serves the socket,** instead of the resolver. A task that floods its socket then delays no other task's DNS, and a worker without such a task
  pays nothing.
- **The router permits the view's addresses for the reading task only,** through a network of its own. Adding them to the real network would have given them to every local member.

Traefik connects to a virtual address without resolving a name, which on a network of more than 256 names is the only way in which a worker learns of a service. The router
therefore requests the names of the services with `lbswarm`. Requesting all names of a view would displace those that tasks resolve.
