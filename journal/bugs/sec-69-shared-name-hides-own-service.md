# SEC-69: on a large network, a task's names led to another tenant's service

Found by an independent tester of the workers' traffic (a model).

**Symptom.** A guest whose own network had over 256 names asked for `redis`, and got the `redis` of the shared network in 10 of 10 requests.

**Cause.** The resolver treated a name that was pending on one network as absent, and returned the answer of the next network. It did so before it had requested the pending name, so the worker never fetched that name.

**Fix.** An answer records its network. While anything that the lookup has read is pending on an earlier network, the query requests it and waits, and after 2.5 s it gets SERVFAIL. Reverse queries are exempt, because an address belongs to one task on all networks.

The same wrong answer was possible while a network became large, because its names were deleted before it was marked. The writer now deletes last, and a reader that misses a name reads the network's record again.

**Tests.** `TestNameOfALaterNetworkWaitsForTheEarlierOnes` and `TestNamesOfAGrownNetworkStayUntilItIsMarkedAsLarge`.

**Cost.** If a task's first network is large, its worker's first query for a name of a later network takes a poll, needs a quorum, and uses one of the 1,024 subscriptions.
