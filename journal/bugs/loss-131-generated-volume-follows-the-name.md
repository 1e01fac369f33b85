# LOSS-131: a service that changed its stack, or exchanged its name, got other generated volumes

**Found by** the authors of feature level 5 (models), who stated it as a limit in the manual.

**How it showed.** After `stack rm shop`, the same file under the name `store` started on empty volumes for its `VOLUME` paths. Two services that exchanged their names each started on the other's data.

**Cause.** A generated volume is named after its service, and the check for a rename read only one stack, and only new mounts.

**Fix.** From feature level 6, both commands are rejected until the mounts state `volume`. See [the design](../volume-identity.md).

**Cost.** A pipeline that deploys one file under ever new stack names must remove the old generated volumes, or state `volume` with the placeholders of the service and the slot.

**Second fix, for services with one program.** The first fix compared only the image, the command and the environment. Services in which those are equal now have their whole specs compared: the command is rejected if one of them gains
a setting, such as a label, a network or a secret, that another loses. A change that all of them get, such as a new tag, hides nothing. Comparing whole specs for equality would have missed that case.

The replica count does not take part, because scaling one service up and another down is ordinary. If the specs differ in nothing else, an exchange of names is that very command, and no data belongs to another role.

**Cost of the second fix.** A command that really passes a setting between two such services, such as a published port, must state `volume` in the receiver's mount.

**Test.** `TestSuccessorMustStateWhetherItGetsAGeneratedVolume`.
