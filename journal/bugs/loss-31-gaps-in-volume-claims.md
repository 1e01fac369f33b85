# LOSS-31: nine gaps in the volume claims gave an empty volume or two writers (open below level 5)

Found by an independent tester of the volumes (a model). The tests are in `internal/state/orchestrator/level4_volume_return_test.go`.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The receiver of a paused transfer crashes | The earlier revision waited only for tasks | It waits for the receiver's claim |
| A former writer restarts as a reader, and writes again | The reader cleared the takeover | The takeover stays |
| A rename to a name that had more replicas | Its lowest claim was deleted | That claim stays |
| A rename to a name with another copy | The old claim decided alone | It waits for a selection |
| A rename adds a volume on another worker | The host path yielded | It binds for the same program |
| A backup is deployed with a constrained database | The backup was placed first | The more constrained service is placed first |
| A backup precedes its constrained database | It kept its empty volume | The first writer restarts it on its own worker |
| The scope becomes shared after a forced removal | Local mounts had no fence | All writable mounts get one |
| The constraint of a global writer changes | Global tasks never waited for each other | The only task moves stop-first |

**Cost.** A service that is created again also waits for a selection if a removed one with its program has another copy.

The backup moves when the writer's start is confirmed, so a writer that cannot start moves nothing. It also follows a global writer with one task, and a
writer that a job has preceded. Those tests are in `volume_readers_test.go`.

**Still open.** Such a backup stays where it is if it has a second local volume or the volume is external, because either may hold its own data.
`TestBackupWithASecondVolumeThatPrecedesItsDatabase` is expected to fail.

**Tried and undone.** Without that exception, an independent tester of the volumes (a model) saw a new writer move a reader from a filled external volume to
an empty one, and stop a database that only read the volume. Both are worse than this bug. Making the writer wait instead has not been tried.

## From feature level 5

Rule 5 of [volume objects](../volume-objects.md) places a group on one store for all its users. A database whose constraints exclude the store of its backup is rejected
at once, with the remedy.

**Tests.** `TestEachReplicaOfABackupReadsItsDatabase`, `TestGroupIsPlacedWhereAllItsReplicasFit`.
