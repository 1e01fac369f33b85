# TOOL-31: a restore was rejected as ambiguous, with a remedy that it cannot apply

**Found by** an independent tester of volumes (a model).

**How it showed.** Two services of a stack had images with `VOLUME /data`. The restore of one was rejected with "state 'volume: NAME' in the mount", but a
restore takes no spec.

**Cause.** A restored service has no previous spec, so rule 3 treated each mount as new. A rollback had the same problem, and rule 4 rejected the restore of one
of two writers.

**Fix.** From feature level 6, a restore must state the spec of its tombstone, and is exempt from rule 3, as is a rollback to an existing volume. A restored
service takes the place of the removed one in its writer sets.

**Tests.** `TestRestoreAndRollbackAreNotAmbiguous` and `TestRestoredWriterRejoinsOnlyItsOwnWriterSet` in `internal/state`.

**Cost.** None.
