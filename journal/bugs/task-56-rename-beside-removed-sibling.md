# TASK-56: a rename waits because of a removed sibling (open below level 5)

Found by an independent tester of the volumes (a model).

**Trigger.** Two services have one image, two commands and one host path, on two workers. The first is removed, then the second, and then the first is
deployed under a new name.

**Effect.** It stays pending until `service move` selects a copy. No data is lost.

**Cause.** A fix of [LOSS-49](loss-49-rename-with-new-argument-leaves-host-path.md) takes a later use of the path by the same image for a rename with a new argument. A claim does not record whether its
service ran beside the other.

**Not fixed.** The same commands, in the same order, also have another meaning: the first service was a trial of a new argument, the second was
the database, and the new one is that database with the argument. A record of which services ran beside each other would be equal too. Any rule
that starts the task therefore gives one of the two the wrong copy, so the wait stays.

**Test.** `TestRenameStartsBesideTheHostPathOfARemovedSibling` is expected to fail.

## From feature level 5

With [volume objects](../volume-objects.md), a host path is one volume of its stack, whichever programs have used it, so the renamed service starts on its instance. If
another stack has a volume with that path, rule 3 rejects the command at once, and `volume` names the one that is meant.

**Tests.** `TestRenameWithoutRemovalIsRejectedWhateverItsProgram`, `TestAmbiguousCommandsAreRejectedWithTheirRemedy`.
