# LOSS-13: a prune in the restart delay deleted a volume (open below level 5)

**Found by:** an independent tester of earlier leads (a model).

**How it showed:** `docker volume prune` 2 s after a crash deleted the volume. The slot restarted on a new one, without a message, and lacked all its
records.

**Cause:** The agent removed an exited container at once, so nothing used the volume until the restart. It then created any volume that was missing.

**Fix:** A container that has ended by itself stays until a newer one has its named volumes, or for 5 minutes. The assignment names the volumes that
have held the slot's data on this worker, and the driver fails the task instead of creating one. That also covers an engine whose disk is replaced or
not mounted.

**Test:** `TestCrashedContainerKeepsItsVolumesInUseUntilItsSuccessorHasThem`, `TestVolumeThatHasHeldDataIsNotCreatedAgain` and
`TestDriverGetsTheVolumeMasksOfTheAssignment`.

**Second fix:** `docker system prune --volumes` removes the exited container first, and a stopped service has none. But the engine skips every volume
that has a driver option. The driver therefore creates a volume with `size=0`, which sets no quota, unless its name is that of one task.
Disposable volumes were exempt at first, but an independent tester of containers (a model) lost one whose scope had become `local`. A running container
for each volume would also hold it, but would need an image, and block `docker volume rm`. `TestDockerPruneDeletesOnlyPerTaskVolumes` shows the fix on
a real engine, also after its restart.

**A regression of that fix,** found by a reviewer (a model): an agent of 0.3.0 refuses a volume with the option, and advises removing it, but a worker may
return to 0.3.0 until level 4 is active. Heartbeat replies now carry the level, and the driver sets the option only once two managers report level 4.
`TestDockerVolumeHasOnlyTheOptionsOfItsSpecBelowLevel4` and `TestDriverGetsTheFeatureLevelThatTwoManagersReport` show that.

**Cost:** Only `docker volume rm` removes such a volume, and `docker system df` omits it.
`docker volume rm` can report a volume as in use for 5 minutes after a crash.

**Tried and rejected:** On Docker 20.10, a created container that holds the volume protects it from `docker volume prune`, but not from `docker system prune --volumes`.
A running one protects it from both. Either makes `docker volume rm` fail, and the agent never learns when a volume is no longer needed.

**Third fix,** from level 5: a new volume's data is in the worker's [store](../volume-store.md), which neither a prune nor `docker volume rm` reaches
(`TestDockerCopyOutlastsAPruneAndTheRemovalOfItsVolume`, on Docker 20.10 and 29).

**Fourth fix,** from level 5, after a reviewer (a model) saw that the second objection no longer holds: a marker says when a volume is needed. One running container for each worker holds the external
volumes and those from before level 4. Its image is imported on the worker, and has one program of a few instructions, whose arm64 version has never run. `docker volume rm` refuses these volumes until `quorate volume rm`.
`TestDockerPruneKeepsAMigratedVolumeUntilItsDeletion` shows it on Docker 20.10 and 29, also across restarts of the engine, and `TestPruneKeepsAnExternalVolumeUntilTheClusterReleasesIt` in a cluster.

**What remains** below level 5: The engine cannot add an option to an existing volume, so a prune deletes the unused volumes from below level 4, and those created by hand. The task does not start
empty. `TestDockerPruneKeepsAVolumeOfAnEarlierRelease` is expected to fail.
