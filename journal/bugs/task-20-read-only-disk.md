# TASK-20: a worker with a read-only disk attracted tasks

**Found by:** an independent tester of the agent and its host (a model).

**How it showed:** It stayed `ready`, had the fewest tasks, and failed each new one.

**Cause:** The check of the disks read only their free space.

**Fix:** The driver also opens its lock file for writing, and reads the state of the engine's file system from the mount table. A read-only mount of a
writable file system does not count, because that can be only the agent's view.

**Test:** `TestReadOnlyDiskOfTheEngineIsAProblem`.

**Second fix:** No problem kept stand-ins away, and no driver checked `--secrets-dir`. From feature level 4, a problem can block stand-ins, or the tasks
with a secret or config file. The existing scope for all containers would have kept a database without secrets from restarting whenever `/dev/shm` is full.
The process driver reports a full or read-only disk, and a failed write of its ledger. The tests are `TestProblemBlocksSimulatedTasksOrTasksWithSecretFiles`,
`TestFullSecretsDirectoryBlocksOnlyTasksWithSecretFiles` and `TestFullDiskOfAProcessWorkerBlocksSimulatedTasks`.

**Cost and limits:** The docker driver reads the mount table every second, and the process driver checks its disks every 2 s. A secrets directory counts as
full below 32 KiB, so a larger secret can fail before that.
