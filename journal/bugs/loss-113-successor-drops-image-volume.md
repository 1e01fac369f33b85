# LOSS-113: an image without its `VOLUME` path was accepted after a rename or a removal (partly fixed)

**Found by** an independent tester of volumes (a model).

**How it showed.** A service kept its data in a generated volume. An image that lacks the path was deployed with a rename, or after `stack rm`. The task found 0 of 99 records, and wrote into its container.

**Cause.** The client compared the image only with the current spec of the same name, and the managers checked only mounts that exist.

**Fix.** From feature level 6, the managers reject a new service without a mount at that path if it has the earlier service's name, or if the same command removes that service. See [the design](../volume-identity.md).

**Cost.** A deploy that prunes a service with a generated volume and adds an unrelated one must be split in two, or state the path.

**Second fix, for a later command.** A removal now stores the service's repository and stack in its generated volumes. A new service with that repository and stack, or likewise without a stack, is rejected while such a volume is unused and it
has no mount at its path. That covers a new version of an image that has dropped or moved the path, whatever the service's name.

**Tests.** `TestSuccessorMustStateWhetherItGetsAGeneratedVolume`, `TestServiceWithoutMountsCannotSilentlyReplaceOneWithAGeneratedVolume` and `TestRenameAfterARemovalCannotSilentlyDropAGeneratedVolume`.

**What no fix can reach.** A later service with another name, another repository and no mount at that path has nothing in common with the removed one. Its commands are byte for byte those of an unrelated service, which must
be accepted, as the case "later, unrelated name" tests. The old volume remains. A removal below level 6 has stored no repository.

**What remains.** After `service rm db`, `service create --name orders` with the same image gets a new generated volume, and exits with 0. An independent tester of volumes (a model) found 0 of 54 records there. The old volume remains.
`checkRepository` accepts any mount at the path, and the rule for volumes of one path needs a stack. `TestRenameWithoutAStackCannotSilentlyStartOnAnEmptyGeneratedVolume` is expected to fail.

The stored repository would allow a rejection, which was not built. The same two commands remove one database and create an unrelated one, and the services without a stack belong to no one application.
One unused volume would then block every later service of that image in the key's prefix, until it states its volume or someone deletes the data.
