# TASK-94: a global service keeps a replica's host path off every worker

**Found by** [the oracle](../volume-oracle.md), in a history with a raise.

**How it showed.** A replica's store was gone, and another stack's global service mounted the same host path on all other workers. Each `volume move` was rejected, and so was the `volume rm` that it named, with the advice to remove the global service or to scale it down.

**Cause.** The rejections are right, because the replica would write the other stack's directory. But a global service cannot be scaled down, and the remedy that keeps it was not named.

**Fix.** The rejection of `volume rm` says to exclude that worker with a constraint.

**Test.** `TestMoveToTheHostPathOfAnotherStacksGlobalServiceHasARemedy`.
