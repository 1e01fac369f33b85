# TASK-59: a new driver for a generated volume stops the service (open)

Found by an independent tester of workers (a model), in 2 of 2 runs.

**Trigger.** An update adds a volume driver, but no name, to the mount at an image's `VOLUME` path.

**Effect.** The old task stops, and the new one fails.

**Cause.** `addVolume` generates the same name for every driver, and the client does not refuse the change.

**Not fixed.** No fix was attempted.

**Test.** `TestChangeOfAGeneratedVolumesDriverIsRefused` is expected to fail.
