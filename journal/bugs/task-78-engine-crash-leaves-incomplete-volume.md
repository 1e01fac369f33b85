# TASK-78: a crash of the engine during the creation of a volume blocks its slot (partly fixed)

Found by an independent tester of containers (a model), in 3 of 3 runs with Docker 20.10.24.

**Trigger.** The engine gets SIGKILL while it creates a named local volume.

**Effect.** Every task of that slot fails on that worker with "it exists and was not created by a worker".

**Cause.** The engine creates the directory before it stores the labels, and the driver kept no record of its own request.

**Attempt, undone.** After its own failed creation, the driver removed the volume if it was empty and had no label or container. The tester's script then passed 8 of 9 runs
in which the engine restarted. But an independent tester of the driver (a model) showed that it also removed a volume that an operator had created by hand after a rejected creation,
in 4 of 4 runs. Workers must remove no named volume, which matters more than this refusal.

**Rejected.** Using the volume without its label would need a permanent record, and could mount one that someone else has created since.

**Fix,** from level 5. The engine's volume for a copy has a name that only the cluster uses, and holds no data. The driver defines it again if it is empty and has no options or labels, and likewise
a shared volume with a device. The creation of a plugin's volume follows a marker that records the intent.

**What remains.** A named volume with the scope disposable has no marker, and the objection above still holds for it.

**Tests.** `TestIncompleteVolumeOfACopyIsUsableAfterAnEngineCrash`, `TestDockerReplacesAWrongDefinitionOfACopy` and `TestInterruptedCreationOfAPluginVolumeIsNotForeign`.
`TestIncompleteVolumeIsUsableAfterAnEngineCrash` is expected to fail.
