# LOSS-82: a deleted shared volume of a plugin was created again, empty (inherent)

**Found by** comparing the worker with the rule that a copy is created once (a model).

**How it showed.** After `docker volume rm` of a shared plugin volume, the next task started on a new, empty one.

**Cause.** A shared volume has no marker, and nothing recorded that it had been used.

**Fix.** The instance records that a task has run with it, and the raise assumes that. Later tasks have its bit in `required_volume_mask`, and fail instead of creating it. The instance does not become `lost`,
because the engine also denies a volume whose plugin fails: each restart looks again. To start empty, create the volume by hand, or remove it from the cluster.

**Rejected.** Never creating it on another worker would end the failover of plugins with Docker's scope `local`, for which a creation only defines the access on one engine. The engine states a scope only with a volume, and
creating one to read it is the bug. So the driver asks the plugin's socket. With the scope `local` it creates the volume once for each worker; with `global`, or without an answer, never.

**Cost.** A plugin that forgets its definitions at a restart, or that the engine finds through a `.spec` or `.json` file, needs `docker volume create` on that worker.

**What is inherent.** A plugin that reports the scope `local` but deletes common data looks, on a worker that has not prepared a task with the volume at level 5, like one that needs its first definition.

**Second reader** (a model, by reading). The proof holds for the plugin's interface: its responses are equal in both histories, and no other worker need be reachable. Only the volume's content could tell them apart. An empty volume proves nothing,
because a task may have left it so, and a marker file of the cluster would break programs such as `initdb`, which require an empty directory. The data is gone before the cluster acts in either case.

**Tests.** `TestSharedPluginVolumeIsRequiredOnceATaskHasRun` and `TestDockerDoesNotCreateADeletedSharedVolumeAgain`. No test has a managed plugin.
