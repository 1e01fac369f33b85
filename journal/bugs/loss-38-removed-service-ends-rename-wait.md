# LOSS-38: a removed service ends the wait of a rename

Found by an independent tester of the volumes (a model), in 2 of 2 runs.

**Trigger.** A service is renamed without `--prune`, and one with its image and command once ran beside it and was removed.

**Effect.** The new one reads the removed one's outdated data, or writes beside the old one.

**Cause.** A regression from the fixes of [TASK-42](task-42-transfer-rules-block-sharing.md). `replacesRemovedService` ignores the worker and the time of the removal.

**Fix,** from feature level 4. A claim records when it was released. A removed service ends the wait only if its claim was released in the block that created the new service, or later and on the running writer's worker.

**Test.** `TestTakeoverWaitsDespiteAServiceThatWasRemovedEarlier`.

**Cost.** One field in each claim. If a sharing service is removed or scaled to 0 before the deploy that creates its new name, that one waits for `service move` and says so.
