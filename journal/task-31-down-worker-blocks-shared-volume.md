# TASK-31: a down worker of a global service blocks new writers of its shared volume

Found by an independent tester of the volumes (a model).

**Effect.** A new service with the same shared mount stayed pending until the worker returned or was removed.

**Cause.** The eviction deletes the global slot, so its lost task counted as leaving the volume.

**Fix.** A global service that still has slots and writes the volume is no reason to wait. A replicated service that is scaled down while the
worker is down still is.

**Test.** `TestLostTaskOfAGlobalServiceDoesNotBlockItsSharedVolume`.

**Still open.** By reading, a scale-down or the next run of a job still waits for a writer on a down worker. That has no reproduction yet.
