# NET-115: names of a small network needed the agent and a quorum if the task's earlier network was large

Found by an independent tester of the agent and the networks (a model).

**Symptom.** With the agent stopped or the quorum lost, the first lookups of `db` and `db.private` got SERVFAIL.

**Cause.** Since the fix of SEC-69, an answer needs proof that the earlier networks lack the name. The worker fetched that proof at the first query, and required it for every spelling of the name.

**Fix.** A worker subscribes in advance to the names of a small network on each large one that precedes it. A query fails only if the service's own name is pending there, and never if it names its network or a task.

Returning the later network's answer after the timeout would be simpler, but could lead to the wrong service during an outage.

The tester also suspected that an offline restart waits for the whole outage if its network has just gained guests. It did, and it now starts with the copies that the worker has.

**Tests.** `TestNamesOfSmallNetworksAreFollowedOnEarlierLargeOnes`, `TestNameOfALaterNetworkResolvesWithoutTheAgent` and `TestOfflineRestartDoesNotWaitForNewGuests`.

**Cost.** Such a worker has up to 256 more subscriptions for each pair of networks, within its limit of 1,024. Names beyond that limit still need a quorum for their first query. During an outage, a query such as `db.private` or `tasks.db` can take 2.5 s, and misses an unfetched alias with that literal name on the large network.
