# TASK-255: a move committed to a worker that lacked the replica's shared volume (partly fixed)

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** A service had a named volume and a shared one. A drain moved it to a worker without that plugin or host path. The healthy replica stopped, and every start on the target failed.

**Cause.** The standby task had a tmpfs in place of every volume, although a shared one needs no copy.

**Fix.** The standby task keeps the shared mounts, and the same bits for their adoption and existence as a replica. A missing plugin, volume or host path then fails its preparation, which cancels the move before any stop.
Those mounts have `nocopy`. Otherwise the engine would mount the volume to fill it from the image, and could attach a disk that the source still writes.

A second tester (a model) found that the engine checks the directory of a volume with `o: bind` only at the start. The standby task now binds that directory itself: `TestStandbyTaskBindsTheDirectoryOfASharedVolume`.

**Cost.** A cancelled move leaves the definition of the shared volume in the target's engine.

**Tests.** `TestMoveStopsNoTaskWhoseSharedVolumeItsTargetLacks` and `TestStandbyTaskNeitherCreatesNorFillsAUsedSharedVolume`.

**What remains.** A failure that only a start shows still leaves the replica down on the target, as with an export that refuses that worker. The command fails, both copies remain, and `volume move --to` returns it to an active source.
A trial mount is not safe beside the writer, and would cover one cause of many. A complete fix undoes the commit if no task has run on the new copies, which needs a further phase and was not built.
`TestReplicaThatCannotStartOnTheTargetReturnsToItsSource` is expected to fail.
