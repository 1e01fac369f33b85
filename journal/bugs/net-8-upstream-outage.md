# NET-8: an outage of the upstream DNS server made service names fail

Found by an independent tester of the service networks (a model).

**Symptom.** While a task looked up an outside name 50 times a second without a response, two thirds of its queries for a service were refused.

**Cause.** One limit of 256 queries in progress covered local and forwarded queries, and each forwarded one waited for 4 s.

**Fix.** Forwarded queries have their own limit, and leave the local one before they wait.

**Test.** `TestServiceNameResolvesWhileForwardedQueriesAreAtTheLimit`.

**Cost.** A task can have 512 queries in progress instead of 256.
