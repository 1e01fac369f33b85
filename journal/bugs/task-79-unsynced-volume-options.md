# TASK-79: a power loss after the creation of a volume keeps the engine from starting (inherent)

Found by an independent tester of the driver (a model), in 3 of 3 runs with Docker 20.10.24 on ext4. 0.3.0 passed 2 of 2.

**Trigger.** The worker loses power 8 s after the first deploy of a named volume. The tester simulated that with a copy of a loop device's file.

**Effect.** The volume's `opts.json` is empty, and the engine exits at its start with "error while unmarshaling volume options".

**Cause.** The engine does not sync that file. It exists only for a volume with options, and from level 4 the driver adds `size=0`, which protects a volume from a prune (LOSS-13).

**Fix.** The driver syncs the file after the creation. An agent that may not open it, for lack of `CAP_DAC_OVERRIDE`, syncs the file system of the nearest directory that it may open.

**Rejected.** `sync(2)` would also cover a separate file system, but an unresponsive network mount could block it indefinitely.

**Result.** The tester's script, whose agent runs as root, passed 3 of 3 runs. For another tester it passed once with the packaged unit's capabilities, and once through the fallback.

**Cost.** One sync for each new volume. In the fallback, the first start waits for all pending writes of that file system.

**What that left.** A crash during the creation itself could still leave the file empty, and from level 5 each copy has such a volume. The file of an anonymous volume with options was never synced.

| Option | Outcome |
| --- | --- |
| [Plain bind mounts](../volume-store.md) of the copies | The agent would have to seed them crash-safely and relabel them for SELinux. Volumes with a device, such as NFS, would keep the bug. Not built. |
| Deleting an empty file while the engine is down | It races with the limit of the engine's restarts, and the engine would then mount the volume without its options. Not built. |
| **A link into tmpfs during the creation** | The engine ignores a file that it cannot open, so no state of the disk keeps it from starting. |

**Second fix.** For a named volume, the driver creates the link before its request, and then replaces it by fsync and rename. A reboot, a failed request or the agent's next start removes the link's target, and the volume is
[created again](task-78-engine-crash-leaves-incomplete-volume.md). Version 28 writes the file atomically, and gets no link. The options of an anonymous volume are synced before its task starts.

**Third fix.** This entry called the window of an anonymous volume with options inherent, because the engine names it. A second reader (a model) found that wrong: the driver can choose the name. It now creates such a volume like a named one,
and removes it with its container, or at its next start if it has none. An agent of an earlier release leaves those volumes behind.

**What is inherent.** An agent without the packaged unit's `CAP_DAC_OVERRIDE` cannot reach the file, and the engine's API has no request that syncs it, so that agent has only the first fix. Deleting the empty file lets the engine start.

**Tests.** `TestDockerCrashDuringTheCreationOfACopyLeavesItUsable` writes the empty file itself, and kills and restarts Docker 20.10.24, as does `TestDockerCrashDuringTheCreationOfAnAnonymousVolumeLeavesTheEngineUsable`. `TestOptionsOfANewVolumeAreSynced` and `TestOptionsOfAnAnonymousVolumeAreSynced` use a fake engine.
