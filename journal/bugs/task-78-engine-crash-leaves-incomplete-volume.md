# TASK-78: a crash of the engine during the creation of a volume blocks its slot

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

**Second fix,** for every named local volume and level. The driver creates the volume's directory before its request, with the file `quorate-incomplete`, and removes that file before a task uses the volume. An empty volume
with the file is created again. Unlike a record in the agent, the file ends with the directory, which a rejected request removes, so a volume that is then created by hand stays. This needs `CAP_DAC_OVERRIDE`, which the packaged unit has.

**Tests.** `TestDockerCrashDuringTheCreationOfADisposableVolumeLeavesItUsable`, `TestDockerKeepsAVolumeThatIsCreatedByHandAfterARejectedCreation`, `TestIncompleteVolumeOfACopyIsUsableAfterAnEngineCrash`,
`TestDockerReplacesAWrongDefinitionOfACopy` and `TestInterruptedCreationOfAPluginVolumeIsNotForeign`.
