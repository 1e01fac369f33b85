# LOSS-72: a restore at level 4 does not see the copies of level 5 (open below level 5)

**Found by** reading the code, before release 0.5.0. It was not shown on real processes.

**Trigger.** The cluster is raised to level 5, and volumes are then created or moved. A backup from before the raise is restored at level 4, because the raise could not have converted it
or because release 0.4.0 restores it. Replicas then start on the engine's volumes, which are empty or older. The copies stay in the workers' stores.

**Cause.** Level 4 has no record of a store or a marker. Any other backup is raised to level 5 by its restore, and the markers then make those instances lost
(`TestVolumeThatIsNewerThanTheBackupIsLostAndNotCreatedAgain`, `TestInstanceThatHasMovedSinceTheBackupIsLostUntilItsCopyIsSelected`).

**Not fixed.** Level 4 is released, and refusing the restore could leave no way to recover. `backup restore` prints a warning, and advises a later backup.

**Test.** `TestRestoreOfABackupWithAnObstacleAsksForTheMarkers` is expected to fail.
