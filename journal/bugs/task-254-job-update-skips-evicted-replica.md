# TASK-254: a job's update completed although one replica had run only the earlier spec

**Found by** the [workload histories](../workload-histories.md), in one of 200,000.

**How it showed.** A job's task was on an evicted worker, and no other worker had room when the job was updated. The worker returned and reported that the task had completed. The update then
ended with all replicas completed, and that one never ran the new spec.

**Cause.** A rollout passes over a slot that fits on no worker, and returns to it when a task of an earlier revision starts there. The completion of the predecessor finished the slot without such a start.

**Fix.** At level 6, that completion also returns the rollout to the slot.

**Test.** A seed in `TestWorkloadsThatHaveShownBugs`.

**Cost.** None.
