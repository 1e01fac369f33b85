# TEST-7: the operator histories raised a false alarm, and the fault matrix was old

**Found by** an independent reviewer (a model).

**How it showed.** Seed 78007106, block 153: "a needed ready task stopped outside a stop-first rollout".

**Cause.** The check was wrong. The last attempt of a replacement exited, which stopped its predecessor on an evicted worker. That worker returned later
in the same block. The check combined the tasks from before the block with the workers from after it, and so counted a task that had not been serving.
The seed had come to pass only by chance: at feature level 4 its rollout resumes in block 127 ([TASK-9](task-9-update-during-eviction.md)), and the
history differs from there on. At level 3 it still failed.

**Fix.** The check does not count a task as having served if the exit of its replacement stopped it while its own worker was down.

**Test.** `TestTaskThatStopsBeforeItsWorkerReturnsWasNotServing` runs that seed at level 3.

**The published runs.** The fault matrix has [run again](../fault-matrix-at-level-4.md). So has [an hour at peak load](../../docs/internals/faults.md#one-hour), with its verdict.
It ran on five cores of a machine that other tests were using, so its latencies (effect p50 104 ms, p99 363 ms) are no benchmark.
