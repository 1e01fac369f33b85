# TASK-70: a move beside a paused update counts as a takeover (open)

**Found by** an independent tester of the volumes (a model), in 2 of 2 runs.

**How it showed.** Two services shared a host path. An update that dropped it from the first had paused, and a replica of the second was moved to that worker.
None of the first one's three replicas restarted after an exit, and its rollback was refused. 0.3.0 restarts all three.

**Cause.** Since the last fix of LOSS-58, a move always marks a takeover, although this slot starts beside the writer.

**Not fixed.** Without that mark a rollback gave two writers, which is worse. Marking only if the moved slot has to wait was not attempted.

**Test.** `TestMoveBesideAPausedUpdateTakesNoVolumeOver` is expected to fail.
