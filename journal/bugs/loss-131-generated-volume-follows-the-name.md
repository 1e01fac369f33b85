# LOSS-131: a service that changed its stack, or exchanged its name, got other generated volumes (partly fixed)

**Found by** the authors of feature level 5 (models), who stated it as a limit in the manual.

**How it showed.** After `stack rm shop`, the same file under the name `store` started on empty volumes for its `VOLUME` paths. Two services that exchanged their names each started on the other's data.

**Cause.** A generated volume is named after its service, and the check for a rename read only one stack, and only new mounts.

**Fix.** From feature level 6, both commands are rejected until the mounts state `volume`. See [the design](../volume-identity.md).

**Cost.** A pipeline that deploys one file under ever new stack names must remove the old generated volumes, or state `volume` with the placeholders of the service and the slot.

**Test.** `TestSuccessorMustStateWhetherItGetsAGeneratedVolume`.

**What remains.** Two services whose image, command and environment are all equal can still exchange names unnoticed. `TestServicesWithEqualTasksCannotSilentlyExchangeGeneratedVolumes` is expected to fail.
