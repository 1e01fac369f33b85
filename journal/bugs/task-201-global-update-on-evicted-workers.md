# TASK-201: a global update whose workers were evicted replaced all tasks at once

Found by an independent tester (a model), in release 0.5.0.

**Trigger.** All workers of a global service are evicted before or during an update.

**Effect.** The update completed, or awaited its promotion, without a task. When the workers returned, every task was replaced, without batches or the failure action.

**Cause.** The rollout removed the outdated slots of evicted workers, and only a replicated service could suspend its rollout. The check for a tried canary needed a desired count above 0, which omits evicted workers.

**Fix.** At level 6, evicted slots keep their tasks until a task of the update has been ready, and throughout a canary stage. The rollout is suspended meanwhile, or stays before its promotion, and the return of a worker resumes it. A waiting command exits with 6. The first attempt also let a global service ask the scheduler for any worker before it resumed, and a randomized test showed the panic of that.

**Test.** The tests in `global_rollout_test.go`, and `TestUpdateOfAGlobalServiceWhoseWorkersAreEvictedIsBlocked`.

**Cost.** A worker that returns runs the earlier revision until its batch.
