# LOSS-33: The raise leaves a stopped service's volume unconfirmed (open)

**Found by** an independent tester of upgrades (a model).

**How it showed.** A service had 0 replicas at the raise. Its volume was deleted, and its next task ran on a new one without a message.

**Cause.** `migrateLevel3Location` never sets `IsConfirmed`, which `IsVolumeRequired` needs.

**State.** No fix was tried, for lack of time. A fix must not require a volume on the target of a move whose task has not run yet.

**Test.** `TestRaiseRequiresTheVolumeOfAStoppedService` in `internal/state/orchestrator` is expected to fail.
