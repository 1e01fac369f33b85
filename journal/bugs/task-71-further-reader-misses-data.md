# TASK-71: the second replica of a backup service reads an empty volume (open below level 5)

**Found by** an independent tester of the volumes (a model), in 2 of 2 runs. 0.3.0 has it too.

**How it showed.** A database had one replica, and a service that mounted its local volume read-only had two. The second reader started on another worker.

**Cause.** In `ListCounterparts`, replica N follows replica N, and further replicas are never drawn to one copy. That rule is meant for writers.

**Not fixed.** An attempt placed each further reader beside the volume's only writer, if that worker had room. A flag in the reader's claim kept it from leading a second writer
to the same copy, and moved it to the writer with its number after a scale-up. The reproduction passed, but two plain updates of such a reader then went wrong, so the attempt was dropped:

- One that set a limit of one replica on each worker stalled, because both slots were pinned to the writer's worker.
- One that made the mount writable left three writers on one copy.

A fix needs a placement that pins no reader, which claims cannot express yet.

**Test.** `TestSecondReplicaOfABackupFindsItsDatabase` is expected to fail.

## From feature level 5

With [volume objects](../volume-objects.md), every replica of a reader uses instance 1. The two updates that ended the earlier attempt are now explicit: a limit of
replicas for each worker leaves the others pending with that reason, and making the mount writable is rejected unless it states `instance`.

**Tests.** `TestEachReplicaOfABackupReadsItsDatabase`.
