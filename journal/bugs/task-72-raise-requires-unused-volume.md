# TASK-72: after the raise, a replica requires a volume that never existed (open below level 5)

**Found by** an independent tester of volumes (a model).

**How it showed.** At level 2, a service was scaled from 6 replicas to 4, and then got a volume. After a raise to level 4 and a scale-up, slots 5 and 6 failed
repeatedly with "its data is missing". 0.3.0 starts them.

**Cause.** The raise from level 2 locates the service's current volumes for each removed slot, whatever the slot's last task mounted. The raise to level 4 confirmed
those claims, and a worker does not create a confirmed volume. The fix of [LOSS-59](loss-59-many-stopped-replicas-at-level-2.md) extended that to older scale-downs.

**Fix.** The event of a scale-down names the revision of the stopped task. If all revisions up to that one are kept, and none from before the scale-down has the volume, `UnconfirmRemovedSlots` clears
the confirmation at a raise from below level 3 to level 4. An event from before the first mount gives no location.

**Tried and undone.** The first fix also cleared it at a raise from level 3, if only the last revision lacked the volume, or if the revision was unknown.
An independent tester of claims (a model) showed that replicas whose volumes had been deleted then started empty without an error: after dropping the mount before a
scale-down at level 3, and after 11 updates while stopped at level 2. Another tester (a model) showed the same for a slot that a paused update had returned to an earlier revision.

**Not fixed.** The raise to level 3 is released, and its locations look like those of tasks that have run. So a later raise to level 4 confirms them, as does a direct raise
without the event or the revisions. A slot among the last 32 stopped tasks still returns to its worker, as in 0.3.0.

**Cost.** A raise from below level 3 to level 4 decodes up to 1 MiB of events, and reads the claims once more.

**Tests.** `TestRaiseRequiresNoVolumeThatWasAddedAfterAScaleDown` and `TestRaisePinsNoSlotByAnEventThatPrecedesItsVolume` fail without the fix, and the former also with the undone parts,
as does `TestRaiseRequiresTheVolumeOfASlotThatAPausedUpdateHasReverted`.
`TestTwoRaisesRequireNoVolumeThatWasAddedAfterAScaleDown` and `TestRaiseWithAnIncompleteHistoryRequiresNoUnusedVolume` are expected to fail.

**Release 0.5.0.** The plan of a raise from level 2 or 3 names each service to which this may apply (`TestRaisePlanWarnsOfTasksThatCanWaitForAnOperator`).
