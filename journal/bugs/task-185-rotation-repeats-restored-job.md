# TASK-185: `secret update` repeated a job that the old cluster had completed

Found by an independent tester of the operator's tools (a model).

**How it showed.** A restore failed the replica as promised. The `secret update` that the manual asks for after a new recovery key started it again.

**Cause.** A rollout retried every failed slot, and only tasks, not slots, counted as restored. The loss and return of a label did the same to a global job, and a rotation resumed the update that the restore had paused.

**Fix.** From level 6 `Store.CanSlotRunAgain` decides by the ID of the slot's last task, so it also covers a cluster that was restored at level 5. A rotation leaves that update paused.

**Test.** `TestRotationDoesNotRetryARestoredReplica`, `TestRestoredReplicaOfAGlobalJobOutlastsAChangeOfLabels` and `TestRotationDoesNotResumeTheUpdateThatARestoreHasPaused`.

**Cost.** A replica that had failed before the backup also needs `job run`, because the old cluster may have retried it.
