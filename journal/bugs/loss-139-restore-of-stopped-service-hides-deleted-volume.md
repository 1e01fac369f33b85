# LOSS-139: the restore of a service with 0 replicas did not name its deleted volume

**Found by** an independent tester of undo and jobs (a model).

**How it showed.** `service scale db=0`, `service rm`, `volume rm`, `service restore` and `service scale db=1` all exited with 0, and the database started empty.
By reading, the tester also found that a `volume move --without-data` after the removal went unnoticed.

**Cause.** Only `volume rm` recorded a loss in a tombstone, and only for the slots up to its replica count.

**Fix.** From feature level 6, a tombstone with 0 replicas depends on the instances of all slots. Both commands record a loss through one function, which compares
the instances before and after them.

**Tests.** `TestRestoreOfAStoppedServiceNamesARemovedVolume`, `TestRestoreOfAStoppedServiceOfLevel5NamesARemovedVolume` and
`TestRestoreNamesAVolumeThatHasMovedWithoutItsData` in `internal/state`.

**Cost.** If a service with 0 replicas was removed at level 5 and its first volume has never existed, its restore after the raise needs `--accept-losses`.
