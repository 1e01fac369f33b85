# A removed copy deleted live data, and a replaced directory stayed mounted

**Found by** a tester who followed the manual on real engines, before level 5 was released.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a plugin that attaches a disk to any worker and the default scope, `volume move` adopted the same volume on the second worker. `volume rm --copy` of the old copy then deleted the data of the running task. | Two copies were assumed to be two sets of data. | A deletion keeps a volume that the engine reports with the scope `global`. | `TestRemovalOfACopyKeepsAVolumeThatAllEnginesHave` |
| After a restart of Docker 20.10 with live restore, an operator scaled to 0, renamed `ID/data` and restored a backup there. The next task ran on the renamed directory. | The engine's count of mounts was wrong, so it had kept the bind mount. | The driver compares the mount point with the directory, and fails the task with the remedy. | `TestDockerRunsNoTaskOnTheReplacedDirectoryOfACopy` |
| After the same restart, each task of a moved store failed with "volume has active mounts". | The same. | The error says to restart the engine, which worked. | `TestMovedStoreNamesTheRemedyForActiveMounts` |

A plugin that shares its volumes between engines but reports the scope `local` still needs `scope: shared`. Keeping every plugin's volume was rejected, because
`volume rm` would then free no disk of a local plugin.
