# TASK-71: the second replica of a backup service reads an empty volume (open)

**Found by** an independent tester of the volumes (a model), in 2 of 2 runs. 0.3.0 has it too.

**How it showed.** A database had one replica, and a service that mounted its local volume read-only had two. The second reader started on another worker.

**Cause.** In `ListCounterparts`, replica N follows replica N, and further replicas are never drawn to one copy. That rule is meant for writers.

**Not fixed.** No fix was attempted.

**Test.** `TestSecondReplicaOfABackupFindsItsDatabase` is expected to fail.
