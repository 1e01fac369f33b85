# SEC-66: `task restart` and `service rebalance` exceeded the quota

Found by an independent tester of the clients (a model), in release 0.5.0.

**Trigger.** A key at its quota restarts each task, or rebalances, and the replacements do not become ready.

**Effect.** It reserved twice its quota.

**Cause.** Each operation had to update the footprint of its service, and the restart did not. The footprint left out all moves.

**Fix.** At level 6, the check of quotas updates the footprint of every service in which an operation starts tasks. A rebalance counts its disruption budget as second tasks.

**Test.** `TestQuotaCountsTheSecondTasksOfRestartsAndRebalances`.

**Cost.** A key at its quota can restart or rebalance only a service that states the order stop-first.
