# NET-7: a new task could not resolve a service of its own deploy

Found by an independent tester of the service networks (a model).

**Symptom.** Half of the jobs that a stack deployed together with a new service got NXDOMAIN for that service.

**Cause.** The assignment is pushed and the directory is polled. The resolver took a copy of the network that was older than the task for complete.

**Fix.** A new task asks for copies of its networks that are at least as new as the worker's assignment, while the engine creates its container. The query has no digest,
so a manager responds even without a change. The gate opens once the copies are applied, or after 2.5 s, so that a lost quorum blocks no start.
On a network with over 256 names, this includes the names that the worker has fetched as nonexistent.

**Tests.** `TestRefreshWaitsForACopyAsNewAsTheAssignment`, `TestNewTaskWaitsForACurrentCopyOfItsNetwork`, `TestRefreshOfANetworkIncludesItsAbsentNames`.

**Cost.** One more directory request for each start, or for each batch of starts.
