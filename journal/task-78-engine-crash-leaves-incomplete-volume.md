# TASK-78: a crash of the engine during the creation of a volume blocks its slot (partly fixed)

Found by an independent tester of containers (a model), in 3 of 3 runs with Docker 20.10.24.

**Trigger.** The engine gets SIGKILL while it creates a named local volume.

**Effect.** Every task of that slot fails on that worker with "it exists and was not created by a worker".

**Cause.** The engine creates the directory before it stores the labels, and the driver kept no record of its own request.

**Fix.** The driver remembers the names whose creation has failed. Before the next attempt it removes such a volume if it is empty and has no label, no container and no option but `size=0`.
It removes none for a mount that is external, required or adopted.

**Rejected.** Using the volume without its label would need a permanent record, and could mount one that someone else has created since.

**Result.** The tester's script passed in 3 of 3 runs.

**Cost.** If someone creates an empty, unused volume of that name by hand after the failure, the driver replaces it too.

**Still open.** The names are kept in memory, so the volume stays refused if the agent restarts as well. It also does if the agent cannot read the volume's directory. Remove it with `docker volume rm`.

**Tests.** `TestIncompleteVolumeIsCreatedAgainAfterAnEngineCrash` fails without the fix. `TestIncompleteVolumeIsCreatedAgainAfterAnAgentRestart` is expected to fail.
