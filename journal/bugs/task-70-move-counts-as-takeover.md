# TASK-70: a move beside a paused update counts as a takeover (open below level 5)

**Found by** an independent tester of the volumes (a model), in 2 of 2 runs.

**How it showed.** Two services shared a host path. An update that dropped it from the first had paused, and a replica of the second was moved to that worker.
None of the first one's three replicas restarted after an exit, and its rollback was refused. 0.3.0 restarts all three.

**Cause.** Since the last fix of LOSS-58, a move always marked a takeover, although this slot starts beside the writer.

**Fix,** from feature level 4. A move marks no takeover if both services have an assigned writer of the target's copy. The moved slot then starts at once, as after a scale-up.
The check reads the writers of the whole service, because the counterpart of the moved slot may be the one replica that the update has replaced.

**Cost.** None was seen.

**Not fixed.** A slot whose service has no writer on the target still waits for the other's stop. That remains a transfer, which refuses the rollback
and the restarts (`TestMoveBeforeThePreviousWriterStopsIsATakeover`). An independent tester of volumes (a model) showed that on real processes.
An attempt marked no takeover while the other service's update was paused and it had a writer on the target. In the simulation, the rollback was then accepted, and
the waiting slot got a task beside the three writers. The mark exists to prevent that (LOSS-58), so the attempt was dropped.

**Tests.** `TestMoveBesideAPausedUpdateTakesNoVolumeOver` fails without the fix. `TestMoveWithoutAWriterBesideAPausedUpdatePermitsItsRollback` is expected to fail.

## From feature level 5

A move of [volume objects](../volume-objects.md) takes the whole group and changes no writer set, so it neither waits nor prevents the rollback.

**Tests.** `TestMoveOfAReaderKeepsTheRollbackOfAPausedWriter`.
