# CLIENT-32: a global job's wait misses a drain

Found by an independent tester of recent fixes (a model), in 4 of 40 waits.

**Trigger.** One worker is drained and another is activated at the same moment, during the wait for a global job.

**Effect.** The exit code can be 0, although the drained worker's task did not complete.

**Cause.** The wait detected only a fall of `DesiredTasks` between two statuses. It also missed a drain before its first status.

**Fix.** From feature level 4, a global service counts the replicas that lose their worker before their task completes. A deploy's result has that count,
and the wait fails once the service shows another. Below level 4, the wait still compares `DesiredTasks`.

**Test.** `TestGlobalJobCountsTheReplicasThatLoseTheirWorkerBeforeCompletion`, `TestGlobalJobFailsIfAnotherWorkerHasReplacedAnInterruptedOne`.

**Cost.** One more field in a service's record, in its status and in a result.
