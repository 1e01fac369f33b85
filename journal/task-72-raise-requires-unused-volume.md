# TASK-72: after the raise, a replica requires a volume that never existed (partly fixed)

**Found by** an independent tester of volumes (a model).

**How it showed.** At level 2, a service was scaled from 6 replicas to 4, and then got a volume. After a raise to level 4 and a scale-up, slots 5 and 6 failed
repeatedly with "its data is missing". 0.3.0 starts them.

**Cause.** The raise from level 2 locates the service's current volumes for each removed slot, whatever the slot's last task mounted. The raise to level 4 confirmed
those claims, and a worker does not create a confirmed volume. The fix of [LOSS-59](loss-59-many-stopped-replicas-at-level-2.md) extended that to older scale-downs.

**Fix.** The event of a scale-down names the revision of the stopped task. If that revision lacks the volume, `UnconfirmRemovedSlots` clears the confirmation at the raise
to level 4. If the revision is unknown, a raise from below level 3 keeps the confirmation only if all revisions are kept and have the volume.
An event from before the first mount gives no location.

**Not fixed.** The raise to level 3 is released, and its locations look like those of tasks that have run. So a later raise to level 4 confirms them if the revision is unknown.
Otherwise any scaled-down replica of level 3 with such a history could start empty after a prune. A slot among the last 32 stopped tasks still returns to its worker, as in 0.3.0.

**Cost.** The raise to level 4 decodes up to 1 MiB of events, and reads the claims once more. After a raise from below level 3, a removed slot with an unknown revision
can start empty if its volume was pruned, as in 0.3.0.

**Tests.** `TestRaiseRequiresNoVolumeThatWasAddedAfterAScaleDown` and `TestRaisePinsNoSlotByAnEventThatPrecedesItsVolume` fail without the fix.
`TestTwoRaisesRequireNoVolumeThatWasAddedAfterAScaleDown` has no events, and is expected to fail.
