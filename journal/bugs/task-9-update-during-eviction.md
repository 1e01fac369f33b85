# TASK-9: an update during an eviction lost its monitoring and its rollback

Found by an independent tester of the orchestrator (a model). An update completed at once while the only eligible worker was evicted. When that
returned, a crashing revision replaced all four ready tasks, without a rollback.

**Cause.** The rollout discarded the fallback and the earlier revisions although no task of its revision had run. The later rollout compared the spec
with itself, and so did not monitor its first batch.

**Fix.** From feature level 4, such a rollout is suspended: it counts as completed, so that a dead worker blocks no deploy, but keeps both. It resumes
as a full update when the worker returns or another has room. Waiting instead would have failed a good update at its progress deadline.

**Test.** `TestUpdateDuringAnEvictionIsMonitoredWhenTheWorkerReturns` and `TestUpdateDuringAnEvictionIsMonitoredOnANewWorker`.

**Cost.** The earlier revision keeps its ports, secrets and quota while the rollout is suspended.
