# TASK-26: the task history named a false cause

Found by an independent reviewer (a model). A stop after a timeout had the cause worker up. Of two commands for one worker in a block, the history
named the last.

**Cause.** There was no cause for a timeout, and each command overwrote the one pending cause of its worker.

**Fix.** From feature level 4, a timeout has the cause `CAUSE_KIND_TIMEOUT`. A drain records its own cause when it is accepted, and a change of labels
that excludes a task keeps its cause. If further commands exclude other services before the worker is reconciled, its record has a cause for each
(`TestHistoryNamesTheLabelCommandThatExcludedEachService`). At first only the block kept those causes, so they were lost if its budget
deferred the worker (`TestHistoryNamesEachLabelCommandAfterADeferredReconciliation`).

**Test.** `TestStopAfterATimeoutNamesThatCause` and `TestHistoryNamesTheCommandThatEndedATask`. The checker of caused stops accepts a timeout only for
an unready task that is older than the progress deadline.

**Cost.** Clients of earlier releases show the new cause as the number 6.
