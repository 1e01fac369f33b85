# TASK-247: an update that begins before its worker's eviction loses its automatic rollback (open)

**Found by** an independent tester of recent fixes (a model), with real engines.

**How it showed.** The only eligible worker of a service with one replica, or with one batch for all replicas, was cut off. A release that crashes was deployed before the eviction, at which the rollout completed.
The worker returned and stopped the healthy task, and the new one crashed without a rollback or a pause.

**Cause.** `mustSuspendRollout` required an assigned outdated task. The batch had already stopped it, so `completeRollout` dropped the fallback and the retained revisions.

**Test.** `TestUpdateBeforeAnEvictionIsMonitoredWhenTheWorkerReturns` is expected to fail.
