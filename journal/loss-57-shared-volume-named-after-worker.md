# LOSS-57: a drain gives a replica an empty network volume that is named after the worker (partly fixed)

**Found by** an independent tester of the core (a model), in 3 of 3 runs. 0.3.0 has it too.

**How it showed.** A replicated service mounted `data-{{.Node.Hostname}}` from an NFS plugin. A drain moved it, and it lacked 20 of 20 records.

**Cause.** The default scope `shared` follows from the driver alone, although this name selects another volume on each worker.

**Fix,** from feature level 4. A deploy that adds such a writable mount to a replicated service is rejected unless it states a scope. `local` pins the replica.
The mount is ambiguous: a directory of logs for each worker has the same spec.

**Not fixed.** A service from before the raise keeps its scope. Pinning by default was considered: a template's scope also decides the placements of level 3,
so that would change released hashes.

**Cost.** A new service with such a mount needs a scope, unlike in 0.3.0.

**Tests.** `TestSharedVolumeThatIsNamedAfterItsWorkerNeedsAScope` fails without the fix. `TestDrainKeepsASharedVolumeOfLevel3ThatIsNamedAfterItsWorker` is expected to fail.
