# TASK-209: a restart let preemption take the last task of a `normal` service

Found by an independent tester of orchestration (a model), in release 0.5.0.

**Trigger.** A `high` replica is pending, and a restart or a stop-first update replaces the last ready task of a `normal` service.

**Effect.** The replacement was preempted before it was ready, and the service stayed down.

**Cause.** Only a ready task was protected.

**Fix.** At level 6, while a `normal` service has no ready task, a replacement for which a restart or an active rollout waits is no victim.

**Test.** `TestPreemptionSparesTheReplacementOfALastTask`.

**Cost.** The `high` replica stays pending, as it did before the restart.

**A later finding.** The [workload histories](../workload-histories.md) showed the same victim while a superseding update waited for its quota, and had not taken the slot yet. The slots of a superseded batch now count too.
