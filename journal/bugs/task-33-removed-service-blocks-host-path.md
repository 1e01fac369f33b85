# TASK-33: a removed service's host path blocks unrelated services

Found by an independent tester of the volumes (a model).

**Trigger.** A new service binds a host path that a removed service wrote on several workers.

**Effect.** It stays pending.

**Cause.** `locateVolumes` returns an optional affinity even if it is ambiguous. Release 0.3.0 does not have this bug.

**Fix.** Host paths of other programs count only if they name one existing worker.

**Test.** `TestHostPathOfARemovedServiceBlocksNoOtherProgram`.
