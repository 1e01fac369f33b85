# LOSS-32: The raise omits a global service's volume on a drained worker (open)

**Found by** an independent tester of upgrades (a model).

**How it showed.** The worker was drained at level 3. After the raise, the service was recreated as replicated, and ran on an empty volume elsewhere.

**Cause.** `migrateLevel3Volumes` claims only for existing tasks and slots, and level 3 has no location for a global service.

**State.** No fix was tried, for lack of time. Constraints alone do not show that the service ever ran on a worker.

**Test.** `TestRaiseKeepsTheGlobalVolumeOfADrainedWorker` in `internal/state/orchestrator` is expected to fail.
