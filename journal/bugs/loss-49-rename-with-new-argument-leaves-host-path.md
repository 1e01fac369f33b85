# LOSS-49: a rename with a new argument started on an empty host path

Found by an independent tester of the volumes (a model).

**Trigger.** One deploy renames a database with `--prune` and adds an argument. A removed job has used its host path on another worker.

**Cause.** The claims of other programs counted only if all of them named one existing worker.

**Fix.** `selectHostPathCopies` prefers services to jobs, then the same image, then the claims that were released last. A claim's program hash now begins
with a hash of the image alone. The same image binds the slot, also to a removed worker.

**Tried.** Binding only the claims that the same deploy releases failed the random histories within 20 seeds: a renamed service may start much later.

**Cost.** [TASK-42](task-42-transfer-rules-block-sharing.md) now also affects a service with another command.

**Tests.** `TestNewestCopyOfAHostPathMatchesARenameWithANewArgument` and `TestRandomHistoriesWithNewArgumentsKeepEachVolume`. The latter showed
the same mistake in `Claim.Matches`, in the slot numbers and in `service move`.

**Later finds,** by a second tester (a model). The fix stalled an update that adds a host path to a slot with another one; such a slot is no rename
(`TestNewestCopyOfAnAddedHostPathDelaysNoUpdate`). A removed trial with the new argument preceded the newer copy; the slot now waits for a selection
(`TestNewestCopyCountsBesideThatOfARemovedTrial`).
Another command of the same image also lowered a database's slot number; it no longer counts if it runs, has run beside that service, or is on an
excluded worker (`TestSlotNumberIgnoresAnotherCommandOfTheSameImage`).

A third tester (a model) found that the first of those changes gave an update an empty host path, if the same deploy took it from a service with the same
program. Beside a named volume, that had always happened. Such a transfer now binds the slot (`TestUpdateThatReceivesAHostPathDoesNotStartWithoutIt`).
The second change caused [TASK-56](task-56-rename-beside-removed-sibling.md).
