# LOSS-145: a raise after a restore started a second writer of a service that the backup lacked

**Found by** an independent tester of the fixes (a model), as a gap in the fix of [LOSS-134](loss-134-raise-ends-restore-grace.md).

**How it showed.** The writer of a shared volume was created after the backup, and still ran in the old cluster. The operator restored at level 4, raised the level and deployed that service again. Two tasks wrote the volume.

**Cause.** The grace period was an obstacle only if a service of the backup wrote a shared volume, but a backup cannot show what the old cluster has started since.

**Fix.** The grace period of a restore is always an obstacle of the raise from level 4.

**Cost.** Every such raise waits until about 5 minutes after the restore.

**Test.** `TestRaiseWaitsForTheGracePeriodOfARestoreWithoutASharedVolume`.
