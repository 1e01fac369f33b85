# TASK-119: a new task started on the GPU of an adopted task

Found by an independent tester (a model), with containers and device files in place of GPUs.

**Trigger.** A worker is removed by force, and joins again while a task with a GPU runs on it. By the code, a restore has the same effect. The managers do not know
that task, and assign its GPU to another.

**Effect.** Both containers had the device until the old one exited, which took 12 s in the test. With the worker's identity kept, they never overlapped.

**Cause.** Only the managers ordered the users of a GPU. For an adopted task, the agent knew its volumes and its slot, but not its GPUs.

**Fix.** The container's record holds the mask. The agent starts no task while an omitted one that runs, or is being started, has one of its GPUs.

**Cost.** Each pass of the agent reads its tasks once more.

**Tests.** `TestTaskWaitsForTheExitOfAnOmittedTaskWithItsGPU` and `TestAdoptedTaskHasItsGPUs`.
