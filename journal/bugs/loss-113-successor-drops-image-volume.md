# LOSS-113: an image without its `VOLUME` path was accepted after a rename or a removal (partly fixed)

**Found by** an independent tester of volumes (a model).

**How it showed.** A service kept its data in a generated volume. An image that lacks the path was deployed with a rename, or after `stack rm`. The task found 0 of 99 records, and wrote into its container.

**Cause.** The client compared the image only with the current spec of the same name, and the managers checked only mounts that exist.

**Fix.** From feature level 6, the managers reject a new service without a mount at that path if it has the earlier service's name, or if the same command removes that service. See [the design](../volume-identity.md).

**Cost.** A deploy that prunes a service with a generated volume and adds an unrelated one must be split in two, or state the path.

**Second fix, for a later command.** A removal now stores the service's repository and stack in its generated volumes. A new service with that repository and stack, or likewise without a stack, is rejected while such a volume is unused and it
has no mount at its path. That covers a new version of an image that has dropped or moved the path, whatever the service's name.

**Tests.** `TestSuccessorMustStateWhetherItGetsAGeneratedVolume`, `TestServiceWithoutMountsCannotSilentlyReplaceOneWithAGeneratedVolume` and `TestRenameAfterARemovalCannotSilentlyDropAGeneratedVolume`.

**Third fix, one rule for all later commands.** After `service rm db`, `service create --name orders` with the same image got a new generated volume, and an independent tester of volumes (a model) found 0 of 54 records there.
So did a service whose stack and name changed together. The checks were a list of cases, and are now one rule. A generated volume has four attributes: its service's name, stack and repository, and its path. A new service that
shares any two with an unused one is rejected until it says what it mounts at that path. The services without a stack count as one stack, within the key's prefix.

**Its tests.** `TestRenameWithoutAStackCannotSilentlyStartOnAnEmptyGeneratedVolume`, and `TestSuccessorWithTwoAttributesOfARemovedServiceMustStateItsVolume`, which changes each subset of the four.

**Its cost.** While a removed service's generated volume exists, the first deploy of an unrelated service with that repository must state its own volume, which the error names, or mount a named one. So must a service without a stack that
has the same `VOLUME` path as a removed one without a stack. Later deploys of a service are not concerned. A removal below level 6 has stored no repository, so only its name and its stack relate it.

**What is inherent.** A service that a later command than the removal creates with at most one of the four attributes starts without the old data, which remains.

1. The managers decide from the state and the command alone.
2. With no attribute in common, the command is byte for byte the first deploy of an unrelated service. A rule that rejects it rejects every new service while any generated volume is unused. So some renames are accepted by every usable rule.
3. With one attribute, the command is that of any new service of the stack, any other `web`, any other use of the image with other mounts, or any other program with `/data`. The case "later, unrelated name" requires the first to be accepted.
   For the other three the threshold is a choice, not a proof: a rejection is possible, and would let one unused volume block unrelated services of all stacks.

An operator who changes the name and the image together keeps the data by stating the volume.

**Verdict of a second reader (a model): not inherent.** The proof holds with no attribute in common, and for the stack alone. The other three cases with one attribute are a choice, as it says.

**Fourth fix.** The same reader found that the removing command was not always checked. `stack deploy --prune` renamed `db` to `postgres`, with a new tag that lacked the path, and added an unrelated service with a named volume at that path.
The successor found 0 of 102 records. Any new service's mount satisfied the check, and the rule of two attributes knew only earlier removals. Now every service that the command creates needs a mount at that path, and that rule also sees
the command's own removals. The test is `TestRenameBesideAnotherNewMountCannotSilentlyDropAGeneratedVolume`.

**What is open.** The three cases with one attribute. `TestRenameToAnotherStackAndImageCannotSilentlyStartOnAnEmptyGeneratedVolume` is expected to fail.
