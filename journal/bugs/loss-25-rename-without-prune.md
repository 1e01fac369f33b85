# LOSS-25: a rename without `--prune` can start on an empty volume (open below level 5)

Found by a developer (a model), by reading the code.

**Trigger.** A service with a local volume is renamed without `--prune`.

**Effect.** The new one can start on an empty volume on another worker.

**Cause.** Two running services that both write a named local volume are not drawn to one worker. Joining them would put two databases on one
directory.

**Fix.** A slot without a current copy waits while another service with its image and command writes the volume. With another program, its first
task waits if it could get another copy of a named volume. Services that one command creates are exempt. Comparing creation times was not enough,
because two commands can share a block. A global service with a host path waits only if the environment, secrets and host ports are equal too, because
no move could end its wait.

**Tests.** `TestRenameWithoutRemovalWaitsForTheOldService`, `TestRenameWithAnotherProgramAndWithoutRemoval` and the random histories with transfers.

**Cost.** A second writer that is added later needs a constraint or a move. Two older tests, and the operator of the random histories, now give one.

**The command line.** With another program and a host path, the operations equal those that add an unrelated service, which must not wait
([TASK-33](task-33-removed-service-blocks-host-path.md)). A service with another program also joins a running writer if a job has written the same copy. A
volume that was generated for an image has the service's name; an independent tester of the volumes (a model) saw that. Only the client knows that the
files no longer have the old service, so `stack deploy` refuses these three cases. The test is
`TestRenameWithoutPruneIsRefusedUnlessTheManagersDelayIt`. A stack that is deployed one file at a time needs both files once to add such a service.

**Still open.** `service create`, the API and clients of 0.3.0 have no such check. A global service with a host path runs beside its old name if the rename
changes only its variables, secrets or ports. `TestRenameWithAnotherProgramKeepsItsHostPathWithoutRemoval` is expected to fail.

An independent tester (a model) showed that `stack deploy` did not refuse such a rename if it also added a local mount, because the check required equal mounts.
One common source now suffices, at any target, and a generated volume also counts if a deploy without the registry omits it
(`TestRenameWithoutPruneIsRefusedIfItAlsoChangesMounts`). The cost is that more unrelated services are refused ([CLIENT-34](client-34-second-stack-file-refused.md)).
Two services still count as unrelated if each has a mount whose source and target the other lacks, as a database and a queue with a common log directory do.
So a rename that both removes one mount and adds another is not refused.

An independent tester of the clients (a model) found two more renames that started empty. The first kept its program and host path, and renamed a second volume; a second host path behaves alike. The client left it
to the managers, which take services with their own volumes or host paths for unrelated, so the client now refuses it. The second had a generated volume, and moved its image to another repository.
It is now refused if the images have the same digest or the same last component of their names. Refusing every pair with a generated volume at one path was rejected: many unrelated images
declare `/data`, and a file that replaces one such service by another must deploy. So a rename is still accepted if it changes both that component and the digest. The test is
`TestRenameWithoutPruneIsRefusedIfItAlsoRenamesAVolumeOrTheRepository`. As a cost, both rules widen CLIENT-34.

## From feature level 5

With [volume objects](../volume-objects.md), a second writer of a volume or host path is rejected by the managers, whatever its program or client. So is a new service
with the `VOLUME` path of one that the command omits.

Two cases are limits of the manual, because their commands equal harmless ones. Two services that exchange their names send the same operations as two that exchange their
images, and those must keep their volumes. A service with a `VOLUME` path that moves to another stack sends the same operations as a new service there, and a rule across
stacks would reject every second database of a cluster. Stating `volume` avoids both.

**Tests.** `TestRenameWithoutRemovalIsRejectedWhateverItsProgram`, `TestAmbiguousCommandsAreRejectedWithTheirRemedy`.

**Independent check.** A second reader (a model) agrees with both limits. The managers see only the operations, and any rule that rejects these also rejects the harmless commands that equal them.
