# LOSS-57: a drain gives a replica an empty network volume that is named after the worker (open below level 5)

**Found by** an independent tester of the core (a model), in 3 of 3 runs. 0.3.0 has it too.

**How it showed.** A replicated service mounted `data-{{.Node.Hostname}}` from an NFS plugin. A drain moved it, and it lacked 20 of 20 records.

**Cause.** The default scope `shared` follows from the driver alone, although this name selects another volume on each worker.

**Fix,** from feature level 4. A deploy that adds such a writable mount to a replicated service is rejected unless it states a scope. `local` pins the replica.
The mount is ambiguous: a directory of logs for each worker has the same spec.

**Second fix,** for a service from before the raise. Its scope cannot change, because a template's scope also decides the placements of level 3, and so the released hashes.
The slot's claim pins it instead, since claims exist only from level 4. `FindPerWorkerClaim` selects the worker by its name, as the plugin does. The message of a slot that
stays or waits names the remedy, the scope `shared`.

**Third fix.** An independent tester of volumes (a model) scaled such a service from 1 replica to 2 and back, which stopped the one with the data. `hasPinnedSlots` ignored
these mounts. A scale-down now removes the highest slots (`TestScaleDownKeepsTheOldestVolumeThatIsNamedAfterItsWorker`). The refusal of `service move` said that a drain moves
the task, and now names the scopes (`TestMoveOfAVolumeThatIsNamedAfterItsWorkerNamesTheScope`).

**Not fixed.** Level 3 has no location for the shared volume of a replica that is scaled down, so the raise gives it no claim. A slot with a local volume follows only that one,
so an update that adds the first can move it.

**Cost.** A new service with such a mount needs a scope, unlike in 0.3.0. An existing one stays on a draining worker, and waits for a removed or full one, until it has the scope `shared`.
That includes a directory of logs. It has no reservation between two tasks, and its scale-down prefers neither unready replicas nor crowded workers.
An independent tester of claims (a model) showed that it can thus stop the only running replica while a lower slot waits for a removed worker. Local volumes have the same rule.

**Tests.** `TestSharedVolumeThatIsNamedAfterItsWorkerNeedsAScope`, `TestDrainKeepsASharedVolumeOfLevel3ThatIsNamedAfterItsWorker` and `TestScopeReleasesAVolumeOfLevel3ThatIsNamedAfterItsWorker`
fail without the fixes. `TestStoppedReplicaOfLevel3ReturnsToTheVolumeOfItsWorker` is expected to fail.

**Release 0.5.0.** The state of level 3 does not say which worker a stopped replica had, so no raise can find it. The client lists such a service and refuses the raise
(`TestRaisePlanListsWhatEarlierLevelsHaveNotKept`). The cluster rejects the raise to level 5 while a replicated service has this mount without a scope.
