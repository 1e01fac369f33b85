# LOSS-134: a raise after a restore at level 4 started a second writer of a shared volume

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A backup with an obstacle was restored at level 4. The operator removed the obstacle, raised the level, and then moved the workers. A writer started beside the one that the old cluster had moved to another worker.

**Cause.** Only the scheduler of level 4 reads the grace period of a restore. Level 5 relies on the restore's ID, which that cluster never had.

**Fix.** The grace period is an obstacle while a service writes a shared volume. The cluster rejects a raise to level 6. The raise to level 5 is released, so the plan lists the obstacle, and the client refuses that raise.

**Cost.** Such a raise waits for about 5 minutes. `Client.Execute` can still send a raise to level 5.

**Test.** `TestRaiseWaitsForTheGracePeriodOfARestoreWithASharedVolume`.
