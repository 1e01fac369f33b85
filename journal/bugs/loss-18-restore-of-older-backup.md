# LOSS-18: The restore of a backup from before an upgrade loses volumes

Found by an independent tester of earlier leads (a model). Databases restarted on other workers, with empty volumes.

**Cause.** The restored cluster kept level 2, which has no pins, and each task of the backup was reported as failed.

**Fix,** from feature level 4. A restore raises a backup with volumes to level 4 in its first block, before any worker reports. It does so only for a
genesis of level 4 or more, so clusters that earlier releases restored keep their hashes. Keeping the level and starting no task with a volume was
rejected: the operator would have to raise it anyway.

**Test.** `TestRestoreOfAnOlderBackupKeepsEachTaskWithItsVolume`.

**Cost.** Such a cluster cannot run on an earlier release, and workers of 0.2.0 must be upgraded before they move.
