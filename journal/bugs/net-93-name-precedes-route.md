# NET-93: with routes on demand, a name resolved before its route existed

Found by an independent tester of the workers' traffic (a model).

**Symptom.** Between 4 and 9 of 12 first requests to services of a large network failed with `network is unreachable`.

**Cause.** An endpoint and its worker's route arrive in one update, and the router wrote the table and the names before the tunnel's peers and the kernel's routes.

**Fix.** An update with changed peers is written in two steps: first the routes, with the previous endpoints, and then the endpoints and tasks. That covers names, ingress ports and Swarm views. Merely writing the tunnel before the table would let a new peer's packets arrive before the table knows its subnet.

**Test.** `TestRouteOfANewPeerPrecedesItsEndpoints`.

**Cost.** Such an update runs `nft` twice.
