# LOSS-150: a deletion that level 5 had ordered destroyed a running task's plugin data after the raise

**Found by** an independent tester of the operator's tools (a model), in 3 of 3 runs, as a gap in the fixes of [LOSS-130](loss-130-copy-removal-deletes-plugin-data.md) and LOSS-143.

**How it showed.** A plugin gave every engine the same data. Under release 0.5.0, `volume rm --copy` removed the old copy of a moved volume while its agent was down. That agent returned after the raise to level 6,
and deleted the files of the task on the other worker.

**Cause.** Only a new order or a changed instance stated that the source of a deletion is in use. The raise left the pending orders as they were.

**Fix.** The raise, also that of a restore, updates each unconfirmed deletion whose source has an instance.

**Cost.** The raise reads all pending deletions once. Their plugin volumes stay until `docker volume rm`.

**Test.** `TestRaiseUpdatesThePendingDeletionsOfASourceInUse`.
