# TASK-14: a completed global job ran again

Found by an independent tester of the orchestrator (a model). It did so after its worker had lost and regained a label, and if it completed while its
agent was down for long enough to be evicted.

**Cause.** Both deleted the slot. After an eviction the task counted as stopping, and the exit of a stopping task does not say whether it had
completed by itself.

**Fix.** From feature level 4, a completed slot outlasts the loss of a label. Under the restart conditions `on-failure` and `none`, an eviction leaves
a global task assigned, so its exit counts. Its slot counts as no replica meanwhile, and an update, a drain or a removal deletes it.

**Test.** `TestCompletedGlobalJobOutlastsAChangeOfLabels`, `TestGlobalJobThatCompletesDuringAnEvictionDoesNotRunAgain` and the random histories of
updates.

**Cost.** None. Such a task now also keeps running through an eviction.

**Correction.** A second tester (a model) found that `node ls` reported such a task as left to move for as long as its worker was down. A worker with no
other tasks no longer has that message. Test: `TestGlobalTaskOfAnEvictedWorkerIsNotLeftToMove`.
