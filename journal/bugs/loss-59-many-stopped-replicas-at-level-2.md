# LOSS-59: over 32 replicas that were stopped at level 2 do not all find their volumes (open below level 5)

**Found by** an independent tester of the upgrade (a model). The raise to level 3 in 0.3.0 has it too.

**How it showed.** On 0.2.0, 38 replicas with a volume for each slot were scaled to 0. After the raise, six of 38 started on new volumes. The old ones stayed on disk.

**Cause.** Level 2 records no location of a volume. The raise derives them from the service's stopped tasks, of which the state keeps 32.

**Fix.** The task history names the slot and the worker of each task that a scale-down has stopped, and the state holds the unsealed segment of that stream.
A raise from level 2 to 4 takes the missing locations from there. It reads only the last scale-down of each service, because a scale-up takes the lowest located slots,
and those of an earlier one may be outdated.

**Not fixed.** The raise to level 3 is released, and cannot change. A segment is sealed at 1 MiB, and a manager may lack it, so the state machine cannot read it.
The slots of an earlier scale-down, and those with only shared volumes, get no location. The changelog says to keep such a service running during the raise.

An independent tester of volumes (a model) showed a second trigger, which needs only two replicas: a scale-down at level 2 keeps a higher slot. After 38 to 1, the raise
and a scale-up to 38, slot 39 started on a new volume, and slot 1 did not return. An attempt located the lower slots too, and let a scale-up take a free lower number with a claim.
Slot 1 returned in the simulation, but the next scale-down stopped slot 2, which had run throughout and had the current data. The attempt was dropped.
A fix needs the age of each slot for the order of a scale-down.

**Cost.** That raise decodes up to 1 MiB of events once. The fix widened [TASK-72](task-72-raise-requires-unused-volume.md).

**Tests.** `TestRaiseFromLevel2LocatesVolumesByTheEventsOfTheLastScaleDown` fails without the fix. `TestRaiseFromLevel2KeepsTheVolumesOfManyStoppedReplicas` has no events, and is expected to fail.
So is `TestRaiseFromLevel2KeepsTheVolumesBelowARemainingSlot`.

**Release 0.5.0.** The locations are not in the state, so no raise can find them. The client lists each service that has 32 stopped tasks or a gap in its slots at level 2,
and refuses the raise (`TestRaisePlanListsWhatEarlierLevelsHaveNotKept`).
