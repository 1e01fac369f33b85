# TASK-244: the resources of a claim went to another slot of its service (partly fixed)

**Found by** an independent tester of recent fixes (a model).

**How it showed.** On a full worker, one command enlarged a `high` replica and added a second one. Seven `low` tasks were preempted where four suffice, and some of them had only just started in the freed resources.

**Cause.** The claim of the new replica names no slot. If it completed first, `fillSlotsOfRevision` placed the first vacant slot, whose own claim still waited for a victim.
The new replica then no longer fitted, its claim had ended, and `low` replicas took the rest. The same happened to a replica of an earlier revision, and to a vacant slot without a predecessor.

**Fix.** At level 6, the turn of a completed claim begins with the claim's revision. If the claim names no slot, the replicas whose tasks are not held come first for as long as they fit.

**Test.** `TestCompletedClaimGoesToItsOwnReplica` has the three cases.

**Cost.** In such a turn, each placement reads up to 64 vacant slots, and one more for each claim.

**Not examined.** `findVacantSlot` prefers the slot of a claim only if it has a predecessor. No test completes the claim of a slot that waits for its volumes while another slot of its service is vacant.

**What remains.** With batches of one, an independent tester of the fixes (a model) still saw five preemptions where four suffice. The held successor of the first slot is cancelled when the second starts, and a `low` replica takes its resources.
In the simulation it takes up to ten if the newest victim exits first. No fix was attempted. `TestEnlargementAndScaleUpInBatchesPreemptOnlyWhatTheyNeed` is expected to fail.
