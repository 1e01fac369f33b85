# TASK-10: a rollback to a revision that crashes early replaced all tasks

Found by an independent tester of the orchestrator (a model). The old revision now crashed 2 s after its start, and `service rollback` left none of
four tasks running.

**Cause.** Rollbacks were exempt from the wait after the first batch.

**Fix.** From feature level 4, they wait as an update does.

**Test.** `TestEarlyCrashOfARollbackAffectsOneBatch`.

**Cost.** A rollback of several batches takes up to 5 s longer. Unready slots are still repaired at once.
