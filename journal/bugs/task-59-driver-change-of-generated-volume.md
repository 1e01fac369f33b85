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

**A second case.** An independent tester of the clients (a model) added the option `device`, or the scope `shared`. `addVolume` names no such mount, so the check did not run, and the
task started without its data or a message. A read-only mount got no name either. `keepGeneratedVolume` now refuses every volume mount that stays anonymous at that path, unless its scope is
`disposable`. The test is `TestAnonymousMountDoesNotReplaceAGeneratedVolume`.

**A regression.** The same tester mounted a named volume, and then the generated one with a wrong driver. That update failed, and the check refused its correction, because it took the failed spec for
the volume's state. While an update is paused without a running task, `service update` now also accepts the driver and options of the last revision that succeeded with that volume
(`TestFailedUpdateMayReturnToTheVolumeDriverThatWorked`). `stack deploy` and the gateway still need the volume's name for that correction, and the error now says so.
