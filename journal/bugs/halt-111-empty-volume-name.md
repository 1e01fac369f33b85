# HALT-111: a volume whose name expands to nothing made snapshots unreadable while it moved

Found by an independent tester of the core (a model), in release 0.5.0.

**Trigger.** A deployer states `volume={{/**/}}` in a mount, and moves another volume of that service.

**Effect.** No manager could start from a snapshot of the time of the move, which the deployer could prolong until both kept snapshots were such.

**Cause.** The name was checked only before its expansion. The reader applied the rules for a worker's input to the markers that the state machine had written.

**Fix.** The reader checks only the structure of a marker, so the files of 0.5.0 open. At level 6 a new volume must have a definition that the cluster would accept
back from its store after a restore, which also covers an empty source and an overlong name.

**Test.** `TestVolumeWithAnEmptyNameLeavesAReadableState`.

**What remains.** After a restore, the cluster ignores the marker of such a volume from level 5, so by reading `restore finish` needs `--without` for its worker.
