# TASK-59: a new driver for a generated volume stopped the service

Found by an independent tester of workers (a model), in 2 of 2 runs.

**Trigger.** An update adds a volume driver, but no name, to the mount at an image's `VOLUME` path.

**Effect.** The old task stopped, and the new one failed, because a worker refuses an existing volume with another driver. In a developer's (a model's) reproduction,
with an image without a digest, the new task failed in the same way, but the old one kept running.

**Cause.** `addVolume` generates the same name for every driver, and the client did not refuse the change.

**Fix.** `ProtectVolumes` returns `ErrAmbiguousVolume` if it would give the current name to a mount with another driver or other options, also if they are removed. It needs no
registry for that. A name that depends on the driver was rejected, because the task would start without its data.

**Test.** `TestChangeOfAGeneratedVolumesDriverIsRefused`.

**Cost.** The client cannot know whether the volume exists. To correct a misspelled driver, the mount needs a name, which may be the generated one.
