# TASK-252: an update after a suspended rollback fell back to the undone release (partly fixed)

**Found by** the [workload histories](../workload-histories.md), in about one of 30,000.

**How it showed.** `service rollback` went from v2 to v1 while no worker had room for v1, so the rollback was suspended. An update to v3 then failed, and its automatic rollback restored v2.
In another history, a rollback after a suspended rotation of a secret applied, and changed nothing.

**Cause.** A suspended rollout has the state of a finished one and the retained revisions of an unfinished one. The rule that makes a rollback's target the next fallback read the state, and the check for a rotation read the revisions.

**Fix.** At level 6, a suspended rollback counts as leaving its fallback, and a rollback that would only keep the versions of a suspended rotation is rejected.
So is a rollback to any other revision that differs only in secret versions, which a further history showed.

**Tests.** `TestUpdateThatSupersedesASuspendedRollbackReturnsToItsTarget`, and three seeds in `TestWorkloadsThatHaveShownBugs`.

**Cost.** As during any rollback, an update with canaries is rejected while tasks of the undone release remain.

**A later finding.** An update also fell back to the undone release if the rollback's target had lost its last task to a preemption in its first seconds, and so counted as unproven. A preemption now preserves
the outcome, as a scale to 0 does. `TestRevisionWhoseLastTaskIsPreemptedHasSucceeded` shows it.

**What remains.** An independent tester of the fixes (a model) deployed only a label after the suspended rollback. The next failed update then returned to the undone release, in 2 of 2 runs. By reading, such a
revision does not move the fallback, and ends the state that `isLeavingFallback` reads. No fix was attempted. `TestLabelAfterASuspendedRollbackKeepsItsTargetAsTheFallback` is expected to fail.
