# LOSS-1: A rename loses its volume beside another user

Found by an independent tester of containers and a reviewer (both models). A backup service or an init job had mounted the volume first. The renamed
database then started on an empty volume, or beside its old task, and PostgreSQL lost acknowledged commits.

**Cause.** Locations were keyed by service name and slot. A second location under the volume alone had one owner, the first service, and both the
inherited pin and the wait for the old writer needed it.

**Fix,** from feature level 4. Each slot has a claim on each volume, keyed by the volume's expanded name, and an index lists the tasks that may write it. [Volume claims](../../docs/internals/volume-claims.md) has the rules.

| Option | Why not |
| --- | --- |
| One location for each volume | Replicas and unrelated services have separate copies under one name. |
| A new writer always joins a running one | A rename without `--prune` would put two databases on one directory. Jobs and readers do join. |
| The successor deletes the claim that it inherits | A job or a debugging service between the removal and the creation would take the data's only pointer. |
| An inherited claim attracts for ever | One removed service with `/var/log` would draw all later ones to its worker. |

A first version ended the attraction at any takeover. Seeds 8 and 237 of the new histories then lost a volume to a writing sidecar, so a claim now also
keeps a hash of its image and command. Preferring a name's own slot numbers skipped slot 1 after a rename whose first slot had never started (seed 66).

**Test.** `TestRenameKeepsTheVolumeThatAnotherServiceMountedFirst`, `TestRenameWaitsForTheWriterOfASharedVolume`,
`TestVolumePassesBetweenExistingServices` and `TestRandomHistoriesOfSeveralServicesKeepEachVolume`, whose oracle models the content and the writers of
each volume.

**Cost.** Snapshots and the state hash have a new record. A replica waits for `service move` if the copies of its volume are ambiguous. A new job or
reader waits for the worker of the volume that it follows.
