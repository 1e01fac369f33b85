# LOSS-59: over 32 replicas that were stopped at level 2 do not all find their volumes (open)

**Found by** an independent tester of the upgrade (a model). The raise to level 3 in 0.3.0 has it too.

**How it showed.** On 0.2.0, 38 replicas with a volume for each slot were scaled to 0. After the raise, six of 38 started on new volumes. The old ones stayed on disk.

**Cause.** Level 2 records no location of a volume. The raise derives them from the service's stopped tasks, of which the state keeps 32.

**Not fixed.** The state holds neither the workers of the other slots nor how many there were, and the records of level 2 cannot change. No fix was attempted.
The changelog says to keep such a service running during the raise.

**Test.** `TestRaiseFromLevel2KeepsTheVolumesOfManyStoppedReplicas` is expected to fail.
