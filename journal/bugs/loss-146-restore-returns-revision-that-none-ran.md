# LOSS-146: a restore could not return the revision that all replicas ran

**Found by** an independent tester of the fixes (a model). The fix of [LOSS-138](loss-138-restore-promotes-untried-revision.md) had caused it, and no release has it.

**How it showed.** An update paused or awaited its promotion although every replica ran it. After a removal, the restore was rejected, and `--accept-losses` started the revision before it.

**Cause.** The tombstone took the spec of a new replica, which is the earlier one until the update completes, even if no slot has that.

**Fix.** It takes the newest spec if all replicas are ready with it.

**Test.** The case `only canaries` of `TestRestoreNamesAnUnfinishedUpdateAndReturnsTheRevisionBeforeIt`.
