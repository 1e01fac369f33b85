# TASK-177: a drain separated the volumes of a stopped service

**Found by** an independent tester of volumes (a model), on real processes of release 0.5.0.

**How it showed.** A service with two volumes had 0 replicas during a drain. The volumes went to two workers, and the scale-up was rejected.

**Cause.** A group had only the replicas up to the replica count, and each move preferred a worker without another move.

**Fix.** At feature level 6, the group of a move with data includes what the replicas above the count would mount on the same worker, and their constraints apply. Instances that no service mounts all go to the first suitable worker.

**Cost.** The unused instances of a drain share one target. The constraints of a removed service are not known to the move.

**Tests.** `TestDrainKeepsTheVolumesOfAStoppedServiceTogetherAndWithinItsConstraints`, `TestMoveTakesTheVolumesOfTheSlotsThatAScaleDownHasRemoved` and `TestDrainKeepsTheVolumesOfARemovedServiceTogether`.
