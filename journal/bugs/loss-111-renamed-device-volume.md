# LOSS-111: a renamed volume with the option `device` got a second writer, or started empty

**Found by** an independent tester of volumes (a model).

**How it showed.** A deploy renamed a service and its volume, whose options bind `/srv/db`. The new task started in that directory while the old one wrote for 7.8 s more. After a rename of the stack, it started on another worker without its records.

**Cause.** Only the name identified a named volume, so the rules saw two unrelated ones.

**Fix.** From feature level 6, volumes are indexed by their location: a host path, a bound directory, a block device, or an export with its server. A new mount of a known location must state `volume`. For a local volume, that includes a location of the same command, because a backup could otherwise get another worker than its database. See [the design](../volume-identity.md).

**Cost.** A stack that writes an export under a second name needs that key once. Each such volume has one more entry in a derived index.

**Tests.** `TestMountOfAKnownDeviceMustStateItsVolume` and `TestFirstDeployMustRelateTwoLocalVolumesOfOneDevice`.
