# TASK-31: a down worker of a global service blocks new writers of its shared volume

Found by an independent tester of the volumes (a model).

**Effect.** A new service with the same shared mount stayed pending until the worker returned or was removed.

**Cause.** The eviction deletes the global slot, so its lost task counted as leaving the volume.

**Fix.** A global service that still has slots and writes the volume is no reason to wait. A replicated service that is scaled down while the
worker is down still is.

**Test.** `TestLostTaskOfAGlobalServiceDoesNotBlockItsSharedVolume`.

**Second fix.** A replicated service that still writes the volume is no reason to wait either: `TestLostTaskOfARemovedReplicaDoesNotBlockItsSharedVolume`.
After a scale to 0, and for the next run of a job, the wait is required: the earlier task may still write.
