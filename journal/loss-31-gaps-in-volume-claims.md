# LOSS-31: nine gaps in the volume claims gave an empty volume or two writers

Found by an independent tester of the volumes (a model). The tests are in `internal/state/orchestrator/volume_return_test.go`.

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

**Readers with other data.** At first, such a backup stayed on its copy if the volume was external or it had a second local one. Now the order of creation
does not matter: it follows the writer, or stops and waits for a move if its second volume is on the old worker. That also stops a reader whose external
volume is in fact shared, until the mount has that scope. The reader now moves when the writer's start is confirmed, so a writer that cannot start moves
nothing. The tests are in `volume_readers_test.go`.
