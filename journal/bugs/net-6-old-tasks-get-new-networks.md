# NET-6: a change of networks or ports applies to the old tasks at once

Found by an independent tester of the service networks (a model).

**Trigger.** An update changes a service's networks or published ports.

**Effect.** Old tasks lose their names and ports at once, and the new network reaches them.

**Cause.** The directory publishes all endpoints under the names of the current template, while a task's own networks and ports are those of its
revision.

**Fix.** At feature level 4, a service's endpoints are kept by attachment: a network or an ingress port. Attachments with the same tasks share one trie. The names of the
revisions that a rollout retains stay published while their attachment has a task. So do those of stopping tasks on a network that the service has left: without
them, 1 of 119 requests failed at the end of the update. A service still has one virtual address, so where its targets differ by network, the router
chooses among those on a network of the client: the one with the best and most targets.

A worker of release 0.3.0 has one list of endpoints for a service, which the empty list of a newly added network would replace. So a network with fewer endpoints than another
gets a key that this release takes for a host name, which resolves to the tasks' own addresses. A port that only a retained revision has gets a key that loses to any other
service's, because level 3 may have given the port away.

**Tests.** `TestTasksArePublishedOnTheirOwnNetworksAndPorts`, `TestStoppingTaskKeepsItsNamesAfterTheUpdateHasCompleted`, and `TestVirtualAddressLeadsToATaskOnTheNetworkOfTheClient` in the kernel.

**Cost.** An alias that moves between two services leads to both until the first one's update has ended. Two tasks that share no network during an update cannot connect.
If an unfinished update had removed an ingress port at level 3, and another service took it in host mode, the raise gives it back to the old tasks until the update ends.
