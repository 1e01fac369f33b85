# TASK-194: a deploy started the new revision of a scheduled global job during a run

Found by an independent tester of orchestration (a model).

**How it showed.** A deploy removed a constraint, and its new task spec started at once on the admitted workers, as part of the old run.

**Cause.** The slots of a global service followed the current placement, and fell back to the current revision.

**Fix.** From level 6 both follow the run's revision of [TASK-193](task-193-run-ignores-added-constraint.md).

**Test.** `TestDeployStartsNoTaskOfAScheduledGlobalJob`.

**Cost.** None.
