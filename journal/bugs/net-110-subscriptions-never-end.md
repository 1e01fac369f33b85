# NET-110: a worker that had used 1,024 names of large networks resolved no further one

Found by an independent tester of the clients (a model).

**Symptom.** A job resolved 1,100 names and was removed. Another task on its worker could not resolve a new service, even minutes later.

**Cause.** Existing names always preceded a new request, so the agent deleted that request before it had polled it. Nothing recorded when a name was last used.

**Fix.** Each query renews the modification time of its request, and a new name replaces the least recently used one of its network's share. Pending and nonexistent names get up to 256 subscriptions however many existing ones there are, and no more at their expense, so queries for other domains displace few services.

Recording which tasks use a name was not needed. Established TCP connections do not depend on the subscription, and since [NET-112](net-112-unknown-virtual-address.md) a packet to a cached address renews it.

**Tests.** `TestNewNameReplacesTheLeastRecentlyUsedOne`, `TestNonexistentNamesReplaceFewExistingOnes` and `TestQueryRenewsTheRequestOfAFetchedName`.

**Cost.** On a worker at the limit, a client that keeps an address can wait 1 s for a new connection and lose datagrams meanwhile, and needs a quorum for that.
