# LOSS-32: the raise forgets a global service's volume on a drained worker (open)

Found by an independent tester of the upgrade (a model).

**Trigger.** A global service's worker is drained at the raise to level 4, and the service is then recreated as replicated.

**Effect.** It starts on an empty volume on another worker, in 3 of 3 runs. The data stays on the drained worker. 0.3.0 does the same.

**Cause.** By reading: the raise creates claims only for existing tasks and slots.

**Test.** `TestRaiseKeepsTheGlobalVolumeOfADrainedWorker` is expected to fail. There is no fix yet.
