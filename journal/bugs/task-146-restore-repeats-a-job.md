# TASK-146: a restored cluster ran a job that the old cluster had run since the backup

Found by a model, before any release.

**Trigger.** The backup has a job with a waiting run, a replica without a task, a task whose start is unconfirmed, or a task that the old cluster later sees to its end.

**Effect.** The job ran twice. In the last case the worker has forgotten the task and fails it, and the restart policy started another.

**Cause.** A restore skipped only the instants of schedules. It continued all other work of a job, although it cannot know how much of that the old cluster has done.

**Fix.** A restored cluster starts no task for a job that was unfinished in the backup. A waiting run and every replica without a task fail at the restore, with a message that names
`quorate job run`, and an update in progress pauses. A task from the backup continues if it still runs, and is the last of its slot. The managers list it as started, so a worker without its record does not start it.
Such a task is known by its ID, which is below the restore's, so no format has changed.

**Test.** `TestRestoredJobStartsNoTask`, `TestRestoreFailsARunThatWasWaiting`, `TestRestoreFailsThePendingReplicasOfAJob`, `TestTaskOfARestoredJobContinuesAndHasNoSuccessor`,
`TestWorkerDoesNotStartTheUnconfirmedTaskOfARestoredJob`.

**Cost.** Work that the old cluster never did fails too, and needs `job run`, which repeats all replicas. A job that succeeded after the backup counts as failed. A global job still runs on a worker
that joins or becomes eligible after the restore, as in any cluster, even if the old cluster has run it there.
