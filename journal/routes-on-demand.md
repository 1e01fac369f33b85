# Routes on demand

This is a design. None of it is built.

## Problem

Every container worker fetches the route of every other one, about 75 bytes each, and gives the kernel a WireGuard peer and a route for it. At 100,000 workers
that is 7.5 MB for each and 750 GB in all. One worker that goes down changes a leaf of 32 routes, which every worker fetches, after which it decodes all routes again.
The lab's agents do not select the routes, so no published figure includes this.

## What makes it hard

A sender knows which routes it needs: the subnet in an endpoint's address gives the worker's index (`directory.FindWorkerIndex`). The receiver does not. It needs the
sender's key before the first packet, the kernel drops a handshake from an unknown key silently, and any worker can send to an ingress port's task.

## Options

| option | flaw |
| --- | --- |
| All workers that share a network | One network that most services join, or one ingress port, makes that every worker again. |
| The state machine lists each worker's possible senders | The same sets, hashed in every block. Which names a task resolves on a large network is not in the state. |
| **The sender introduces itself** | A first connection between two workers waits for two fetches, and needs both agents. |

## Design

1. A fleet of up to 2,048 container workers keeps today's full mesh, which works without agents and managers. Above that, `/routes` becomes "too large" by the
   leaf count in its hashed header, as a network does, and a worker selects ranges by name. Old provers do not know that rule, so it needs a new query field or a feature level.
2. A worker selects its own range, and those of the endpoints in its view. Ranges of 32 waste most of their bytes at random placement, so routes move to one nested
   leaf for each worker, and `is_down` out of the routes, since endpoints carry it.
3. When a worker adds a peer, it sends that peer's agent an introduction until the first probe succeeds: its index, with a MAC under the Diffie-Hellman secret of the two
   tunnel keys. The receiver fetches that index's certified route, checks the MAC, and adds the peer. Fetches are limited for each source address. An
   introduction grants nothing that the certified route does not grant today.
4. An endpoint counts as a fallback until its worker has responded, so a rollout sends no connection into a missing tunnel while another endpoint exists.
5. A peer stays while a local endpoint refers to it or it has sent traffic within an hour. Its route stays selected, so a removed worker loses its tunnels within one poll.

## Costs and open questions

- A task whose worker's agent is down, or has no quorum, is unreachable from workers that have never sent to that worker. That weakens today's promise, hence step 1.
- A worker with 16 networks of 5 services sees up to 5,000 endpoints, and one with a task of a service that everybody uses has up to 6,400 senders at 100,000 workers and 1,000 replicas.
  A request holds 2,048 queries, so such workers need peers only for the endpoints that their tasks have used, or a query that names many indexes.
- The introduction needs a port outside the tunnel, or a relay through the managers.
