# LOSS-122: a restore silently started a database on a new, empty volume

**Found by** an independent tester of an operator's work (a model).

**How it showed.** After `stack rm` and `volume rm`, `stack restore` exited with 0 and no notice, and the task started empty.

**Cause.** The volume rules treated a restored service as a new one, and created what it lacked.

**Fix.** From feature level 6, `volume rm` records the volume in the tombstone of each service whose replicas have mounted a deleted instance. The restore is
rejected with that name, unless it accepts losses. [Exact restores](../exact-restores.md) has the design.

**Tests.** `TestRestoreNamesEachVolumeThatHasLostAnInstanceOfTheService` and `TestRestoreOfARemovalAtLevel5NamesARemovedVolume` in `internal/state`.

**Cost.** An index of the mounts of removed services, which `volume rm` reads and is charged for.
