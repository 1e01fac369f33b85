# TASK-70: a move beside a paused update counted as a takeover

**Found by** an independent tester of the volumes (a model), in 2 of 2 runs.

**How it showed.** Two services shared a host path. An update that dropped it from the first had paused, and a replica of the second was moved to that worker.
None of the first one's three replicas restarted after an exit, and its rollback was refused. 0.3.0 restarts all three.

**Cause.** Since the last fix of LOSS-58, a move always marked a takeover, although this slot starts beside the writer.

**Fix,** from feature level 4. A move marks no takeover if both services have an assigned writer of the target's copy. The moved slot then starts at once, as after a scale-up.
The check reads the writers of the whole service, because the counterpart of the moved slot may be the one replica that the update has replaced.

**Cost.** None was seen. A slot whose service has no writer on the target still waits for the other's stop. That remains a transfer, which refuses the rollback
and the restarts (`TestMoveBeforeThePreviousWriterStopsIsATakeover`).

**Test.** `TestMoveBesideAPausedUpdateTakesNoVolumeOver` fails without the fix.
