# LOSS-113: an image without its `VOLUME` path was accepted after a rename or a removal (partly fixed)

**Found by** an independent tester of volumes (a model).

**How it showed.** A service kept its data in a generated volume. An image that lacks the path was deployed with a rename, or after `stack rm`. The task found 0 of 99 records, and wrote into its container.

**Cause.** The client compared the image only with the current spec of the same name, and the managers checked only mounts that exist.

**Fix.** From feature level 6, the managers reject a new service without a mount at that path if it has the earlier service's name, or if the same command removes that service. See [the design](../volume-identity.md).

**Cost.** A deploy that prunes a service with a generated volume and adds an unrelated one must be split in two, or state the path.

**Tests.** `TestSuccessorMustStateWhetherItGetsAGeneratedVolume` and `TestServiceWithoutMountsCannotSilentlyReplaceOneWithAGeneratedVolume`.

**What remains.** A service with another name and an image without the path, which a later command than the removal deploys, starts without the data. The managers cannot tell it from an unrelated service. The old volume remains. `TestRenameAfterARemovalCannotSilentlyDropAGeneratedVolume` is expected to fail.
