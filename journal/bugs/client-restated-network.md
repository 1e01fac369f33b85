# `service update` flags dropped restrictions

Found by an independent tester of the clients (a model). `--network-add` of an attached network dropped `internal` and the aliases, and the container
reached the outside. `--network none` attached an ordinary network. `--secret-rm` of registry credentials exited with 0 and kept them.

**Cause.** A flag replaced the whole attachment or mount, although it cannot state every setting. `none` was an ordinary name. The inheritance of
credentials, which only a stack file needs, also ran after the flags.

**Fix.** A restated network keeps `internal` and gains the aliases, and a restated mount keeps `external` and an unstated scope. `none` is refused, as
in a stack file. Only a stack deploy inherits credentials.

**Test.** `TestRestatedNetworkOrMountKeepsItsRestrictions`, `TestRegistryCredentialsReplaceNoOtherSecret`.
