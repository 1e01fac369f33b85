# LOSS-143: a delayed deletion destroyed the plugin data of a running task

**Found by** an independent tester of the fixes (a model), as a gap in the fix of [LOSS-130](loss-130-copy-removal-deletes-plugin-data.md).

**How it showed.** A plugin gave every engine the same data. One worker's agent was down during `volume rm`, and the service was then created again on another worker. When the agent returned, it deleted the new task's files.

**Cause.** An order to delete stated only whether an instance had its source at the time of the order.

**Fix.** From feature level 6, an instance that is new or gets another copy updates the unconfirmed deletions of its source on all other stores, which a derived index finds.
A deletion on the instance's own store stays as it is, because that agent creates the volume only after it.

**Rejected.** A creation that waits for those deletions would block the service for as long as a worker is down.

**Cost.** A plugin's volume whose deletion was pending stays until `docker volume rm`. An agent that retries a failed deletion while it reaches no manager does not learn of the update.

**Test.** `TestNewInstanceUpdatesThePendingDeletionsOfItsSourceOnOtherStores`.
