# LOSS-33: a service with 0 replicas at the raise starts without its volume

Found by an independent tester of the upgrade (a model).

**Trigger.** A service has 0 replicas at the raise to level 4, and its volume is deleted before its next start.

**Effect.** The task starts on an empty volume instead of failing, in 2 of 2 runs. 0.3.0 does the same.

**Cause.** The claim that the raise creates for a slot without a task lacks `IsConfirmed`, which `IsVolumeRequired` needs.

**Fix.** The raise confirms the location of each existing service, including that of a slot in its restart delay. A move also sets a location, so
a slot that has had a task needs a start or an exit on that worker.

**Cost.** A slot that was moved and then scaled down before its first start fails after the raise, until it is moved to its own worker. So does
a service that got a further volume at level 2 while it had 0 replicas, as a later tester (a model) found: that level does not record which mounts a stopped task had.

**Test.** `TestRaiseRequiresTheVolumeOfAStoppedService`.
