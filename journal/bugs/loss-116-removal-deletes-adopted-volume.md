# LOSS-116: `volume rm` deleted a volume of Swarm that the stack declared external

**Found by** an independent tester who followed the operator's guide (a model).

**How it showed.** A file was first deployed unchanged, and then with `external: true`. The message's remedy adopted the engine's volume. After `stack rm`, `volume rm` deleted it.

**Cause.** The volume kept its first definition, which was not external, and the worker deleted whatever such a definition covered.

**Fix.** The worker removes an engine's volume only if it has the label that workers give to those they create. That needs no feature level, and covers the copies that were adopted earlier.
From level 6, the second deploy is also [rejected](loss-117-external-mount-uses-empty-volume.md).

**Cost.** The disk of an adopted volume is freed only by `docker volume rm`.

**Tests.** `TestDeletionKeepsAVolumeThatNoWorkerHasCreated` and `TestOnlyALabeledVolumeCountsAsCreatedByAWorker`.
