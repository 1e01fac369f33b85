# TASK-247: an update that began before its worker's eviction lost its automatic rollback

**Found by** an independent tester of recent fixes (a model), with real engines.

**How it showed.** The only eligible worker of a service with one replica, or with one batch for all replicas, was cut off. A release that crashes was deployed before the eviction, at which the rollout completed.
The worker returned and stopped the healthy task, and the new one crashed without a rollback or a pause.

**Cause.** `mustSuspendRollout` required an assigned outdated task. The batch had already stopped it, so `completeRollout` dropped the fallback and the retained revisions.

**Fix.** At level 6, an untried rollout of a replicated service that is no job is also suspended if it has replaced tasks, retains its fallback and has a vacant slot. It resumes when a worker has room, or when a
task of the current spec is reinstated. The monitor period then applies even if that task is ready already. With real engines, all eight services of the tester's script roll back.

**Tests.** `TestUpdateBeforeAnEvictionIsMonitoredWhenTheWorkerReturns`, `TestUpdateBeforeAnEvictionIsMonitoredIfItsTaskReturnsReady` and `TestUpdateBeforeAnEvictionIsMonitoredOnANewWorker` fail without the fix.

**Cost.** Such an update is monitored for one period after the worker's return. A service without a revision that has succeeded has no fallback, so its update still completes at the eviction, and is not paused by a later failure.
