# TASK-244: the resources of a claim go to another slot of its service (open)

**Found by** an independent tester of recent fixes (a model).

**How it shows.** On a full worker, one command enlarges a `high` replica and adds a second one. Seven `low` tasks are preempted where four suffice, and some of them have only just started in the freed resources.

**Cause.** The claim of the new replica names no slot. If it completes first, `fillSlotsOfRevision` places the first vacant slot, whose own claim still waits for a victim.
The new replica then no longer fits, its claim has ended, and `low` replicas take the rest.

**Test.** `TestCompletedClaimGoesToItsOwnReplica` is expected to fail.
