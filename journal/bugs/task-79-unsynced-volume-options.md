# TASK-79: a power loss after the creation of a volume keeps the engine from starting (partly fixed)

Found by an independent tester of the driver (a model), in 3 of 3 runs with Docker 20.10.24 on ext4. 0.3.0 passed 2 of 2.

**Trigger.** The worker loses power 8 s after the first deploy of a named volume. The tester simulated that with a copy of a loop device's file.

**Effect.** The volume's `opts.json` is empty, and the engine exits at its start with "error while unmarshaling volume options".

**Cause.** The engine does not sync that file. It exists only for a volume with options, and from level 4 the driver adds `size=0`, which protects a volume from a prune (LOSS-13).

**Fix.** The driver syncs the file after the creation. An agent that may not open it, for lack of `CAP_DAC_OVERRIDE`, syncs the file system of the nearest directory that it may open.

**Rejected.** `sync(2)` would also cover a separate file system, but an unresponsive network mount could block it indefinitely.

**Result.** The tester's script, whose agent runs as root, passed 3 of 3 runs. For another tester it passed once with the packaged unit's capabilities, and once through the fallback.

**Cost.** One sync for each new volume. In the fallback, the first start waits for all pending writes of that file system.

**Still open.** The file is not synced if the engine's data directory is on a file system of which the agent may open no directory. A crash of the engine or machine during the creation itself
can also leave it empty. Deleting the empty file lets the engine start.

**Tests.** `TestOptionsOfANewVolumeAreSynced` fails without the fix. `TestOptionsOfANewVolumeAreSyncedOnAnInaccessibleFileSystem` is expected to fail.

**Independent check.** A second reader (a model) found a gap, so this is no inherent limit. The defect is the engine's, and unavoidable for a volume whose spec has options. But the driver itself chooses the options of
every other copy, and a [plain bind mount](../volume-store.md) would need none.
