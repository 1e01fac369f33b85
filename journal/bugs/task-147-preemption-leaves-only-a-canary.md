# TASK-147: preemption could leave only the canary of a service running

Found in a review of the code (by a model), before any release.

**Trigger.** A service with the priority `normal` awaits a promotion, and one with the priority `high` needs the resources of its other tasks.

**Effect.** All traffic went to a revision that nobody had promoted, and its failure would have left the service without a task.

**Cause.** A canary counted as the service's last ready task.

**Fix.** Until the promotion, the last ready task of the oldest revision is no victim either.

**Test.** `TestPreemptionNeverLeavesOnlyACanary`.

**Cost.** A replica that needs that task's resources stays pending. A service with the priority `low` keeps no task, so its canary can still be its last one.
