# LOSS-147: a restore gave all replicas a revision that no ready task had run

**Found by** an independent tester of the operator's tools (a model). It is a gap in the fixes of [LOSS-138](loss-138-restore-promotes-untried-revision.md) and LOSS-146.

**How it showed.** An update was stuck while the earlier tasks served: it added a constraint that no worker met, or its task never became healthy while one replica was pending. After `service rm`, the restore
exited with 0, no replica became ready, and no revision was left to roll back to.

**Cause.** The tombstone borrowed the rule of a scale-up, which gives the newest revision to a replica that the update has asked for, and to all of an update that replaces everything at once. The exception
for a revision that all replicas run compared task specs, which have no placement rules.

**Fix.** The tombstone has a rule of its own, at level 6. It takes the newest revision only if that is proven: every slot has it and is steady, or the update has reached all replicas and made one ready.

A new tester (a model) found that this still trusted every rollback. `rollback --to-revision` can name a revision that has never run, so its target must have succeeded.

**Test.** The case `rollback to an unproven revision` of `TestRestoreNamesAnUnfinishedUpdateAndReturnsTheRevisionBeforeIt`, and `TestRestoreNamesAnUpdateThatNoReadyTaskHasRun`, whose four cases fail without the fix.

**Cost.** The restore of a service that was removed during such an update needs `--accept-losses`.
