# TASK-38: a global or renamed database loses its memory to a pending replica

Found by an independent tester of the volumes (a model).

**Cause.** Only the exit of a replicated task reserved resources. A renamed service waits for the exit of the old task, whose stop frees them at once.

**Fix.** The exit of a global task with a local volume reserves them too. A slot that waits for the stopping writer of its volumes reserves its CPU and
memory on that worker. A block that also creates such a service reconciles the removed one last, so that no other replica comes between them.

**Tests.** `TestCapacityOfAGlobalSlotOutlastsTheRestartDelay` and `TestCapacityPassesToTheNewNameOfAService`.

**A mistake.** With the removal last, the random histories started a global service beside the removed one of the same name, whose task was still
assigned. A global slot now waits for that task. Seed 7329 of `TestRecordedHistoriesWithTransfersKeepEachVolume` shows it.
