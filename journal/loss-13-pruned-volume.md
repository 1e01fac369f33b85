# LOSS-13: a prune in the restart delay deleted a volume

**Found by:** an independent tester of earlier leads (a model).

**How it showed:** `docker volume prune` 2 s after a crash deleted the volume. The slot restarted on a new one, without a message, and lacked all its
records.

**Cause:** The agent removed an exited container at once, so nothing used the volume until the restart. It then created any volume that was missing.

**Fix:** A container that has ended by itself stays until a newer one has its named volumes, or for 5 minutes. The assignment names the volumes that
have held the slot's data on this worker, and the driver fails the task instead of creating one. That also covers an engine whose disk is replaced or
not mounted.

**Test:** `TestCrashedContainerKeepsItsVolumesInUseUntilItsSuccessorHasThem`, `TestVolumeThatHasHeldDataIsNotCreatedAgain` and
`TestDriverGetsTheVolumeMasksOfTheAssignment`.

**Cost and limits:** `docker system prune --volumes` removes the exited container first, and a stopped service has none. The engine has no other way
to hold a volume, so the data is then lost, but the task no longer starts empty. `docker volume rm` can report a volume as in use for 5 minutes after
a crash.
