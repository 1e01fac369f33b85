# LOSS-33: a service with 0 replicas at the raise starts without its volume (open)

Found by an independent tester of the upgrade (a model).

**Trigger.** A service has 0 replicas at the raise to level 4, and its volume is deleted before its next start.

**Effect.** The task starts on an empty volume instead of failing, in 2 of 2 runs. 0.3.0 does the same.

**Cause.** By reading: the claim that the raise creates for a slot without a task lacks `IsConfirmed`, which `IsVolumeRequired` needs.

**Test.** `TestRaiseRequiresTheVolumeOfAStoppedService` is expected to fail. There is no fix yet.
