# SEC-76: a stopping task on a down worker let a restart exceed the quota

**Found by** the [workload histories](../workload-histories.md), as a gap in the fix of SEC-66.

**How it showed.** After an eviction, a key at its quota could start a second task with `task restart`, one for each task that the down worker still had to stop.

**Cause.** The count of second tasks subtracted all lost tasks from the assigned ones, although those that are stopping are not among them.

**Fix.** From feature level 6, the usage includes the difference.

**Test.** `TestWorkloadsThatHaveShownBugs`.
