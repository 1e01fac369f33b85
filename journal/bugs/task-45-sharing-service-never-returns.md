# TASK-45: a service that shares a volume does not return

Found by an independent tester of the volumes (a model), in 2 of 2 runs.

**Trigger.** Of two services that share a volume, one's rename is reverted, or it is removed and deployed again after a job.

**Effect.** It stays pending, unlike in 0.3.0.

**Cause.** `replacesRemovedService` applied only without a claim of the service's own, and a removed service's claim never got `TakeoverByJob`.

**Fix.** The claim of an earlier service with the same name does not count as the service's own. A job leaves a removed service's claim current.

**Test.** `TestSharingServiceReturnsToItsVolume`.
