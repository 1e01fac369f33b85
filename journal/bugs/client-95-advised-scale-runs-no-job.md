# CLIENT-95: the advised scale-up of a completed job ran nothing

**Found by** an independent tester of undo and jobs (a model).

**How it showed.** After `service scale dump=0`, the CLI said that the job does not run until `service scale dump=1`. For a job that had completed, that command
printed "1/1 complete" and started no task.

**Cause.** The advice ignored that a job remembers the replicas that have finished before a scale-down.

**Fix.** The advice says that a replica that has finished needs `job run` after the scale-up.

**Test.** `TestAdviceForAJobWithoutReplicasNamesBothCommands` in `internal/frontend/cli/progress`.

**Cost.** None.
