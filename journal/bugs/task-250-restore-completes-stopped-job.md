# TASK-250: a restored cluster counted a job as completed that the old one had stopped

**Found by** the [workload histories](../workload-histories.md), in about one of 5,000.

**How it showed.** A backup has a running job. The old cluster stops it, for example in a drain, and is lost before the worker forgets the task. The process handles the signal and exits with 0. The restored cluster
reported the replica as completed and the run as succeeded. In the same way, a service with the restart condition `on-failure` stayed down.

**Cause.** Only the exit of a task that the state knew to be stopping needed the flag `completed`. For an assigned task the exit code decided, and a restore makes a stopped task an assigned one again.

**Fix.** At level 6, the exit code 0 of a task from the backup is a failure without that flag, if the task is a job or its restart condition depends on the code. Reports carry the flag for those tasks.

**Tests.** `TestRestoredJobThatTheOldClusterHasStoppedDoesNotComplete`, `TestRestoredServerThatTheOldClusterHasStoppedRestartsOnFailure` and `TestCompletionOfARestoredTaskIsReported`.

**Cost.** Such a task also fails if its supervisor could not write the exit file.
