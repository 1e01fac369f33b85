# LOSS-20: a restarted agent overlooked its own container

**Found by:** independent testers of containers and of earlier leads (models).

**How it showed:** After `docker rename`, or after the data directory was moved and later lost, a restarted agent started a second writer beside the
first.

**Cause:** The name told the worker's containers from copies with the same labels. After the loss, the owner label was derived from the new path.

**Fix:** A file for each started container holds its ID and record. Without those files, a container with another name is adopted unless the original
exists or its image has the labels. A moved directory's owner is also kept in a link on tmpfs, which lasts as long as a container can run.

**Test:** `TestRenamedContainerIsAdopted` and `TestContainersAreAdoptedAfterTheDirectoryWasMovedAndThenWiped`.

**Cost and limits:** One small synced file for each start, written after it. A directory that is lost and replaced at another path in one step still
gets another owner, because several workers may share an engine.
