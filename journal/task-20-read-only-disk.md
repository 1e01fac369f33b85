# TASK-20: a worker with a read-only disk attracted tasks

**Found by:** an independent tester of the agent and its host (a model).

**How it showed:** It stayed `ready`, had the fewest tasks, and failed each new one.

**Cause:** The check of the disks read only their free space.

**Fix:** The driver also opens its lock file for writing, and reads the state of the engine's file system from the mount table. A read-only mount of a
writable file system does not count, because that can be only the agent's view.

**Test:** `TestReadOnlyDiskOfTheEngineIsAProblem`.

**Cost and limits:** The agent reads the mount table every second. The process driver still reports no problem, because no problem keeps stand-ins
away.
