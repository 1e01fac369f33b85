# LOSS-32: the raise forgets a global service's volume on a drained worker

Found by an independent tester of the upgrade (a model).

**Trigger.** A global service's worker is drained at the raise to level 4, and the service is then recreated as replicated.

**Effect.** It starts on an empty volume on another worker, in 3 of 3 runs. The data stays on the drained worker. 0.3.0 does the same.

**Cause.** The raise creates claims only for existing tasks and slots.

**Fix.** The raise also claims the volumes of a global service on each admitted worker without a slot, which covers evictions too.

**Cost.** Such a worker counts as having a copy even if it has never run the service, so a replicated successor can wait for a selection.

**Test.** `TestRaiseKeepsTheGlobalVolumeOfAWorkerWithoutASlot`.
