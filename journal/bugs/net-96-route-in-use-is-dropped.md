# NET-96: with routes on demand, a receiver drops a route that carries traffic

Found by an independent tester of the workers' traffic (a model), in release 0.5.0.

**How it shows.** A worker forwards an ingress port, and its agent is stopped. An unrelated service, whose task was on that worker, is removed. From 9 s later, all requests through the worker time out.

**Cause.** The receiver does not record the introductions of a listed worker. When the listing ends, it holds the route without `mayBeSender`, and so ignores that worker's closed connections as signs of use.

**Fix.** Whether a peer is a sender no longer depends on how its route has arrived. Introductions are recorded for listed workers too, and a closed connection counts for the subnet that has opened it. `mayBeSender` is gone.
The route of a removed task's worker is now fetched for two more minutes if that task was a client, which its introductions already caused.

**Tests.** `TestRouteOfASenderOutlastsItsLastEndpoint` and `TestClosedConnectionCountsOnlyForTheSubnetOfItsClient`. They replace `TestClosedConnectionsKeepOnlyTheRouteOfASender`, which checked the removed flag.
