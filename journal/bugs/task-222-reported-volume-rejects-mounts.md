# TASK-222: a volume that was newer than the backup rejected valid mounts after the restore

Found by an independent tester of restarts and paths (a model). The fix of [SEC-60](sec-60-marker-defines-a-volume.md) had caused it, and no release has it.

**Trigger.** After a restore, the owner of such a volume is deployed again. Another stack then reads the volume as external, or the owner renames its source.

**Effect.** Both deploys were rejected, with advice that deletes the data.

**Cause.** The flag `is_reported` was never cleared.

**Fix.** The first mount that states the whole definition clears it. The rejection first advises to deploy the service that has created the volume.

**Test.** `TestVolumeFromAMarkerIsOrdinaryOnceAMountHasStatedIt`.

**What remains by design.** If the source was renamed before the restore, the marker has the old one, and the first mount must state that. The managers cannot tell such a marker from the false one in
`TestWorkerCannotChooseTheSourceOfAMount`. The rejection names the source, and the next deploy may rename it again.
