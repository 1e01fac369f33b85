# TASK-199: an abort returned to a release that had been rolled back

Found by an independent tester of orchestration (a model), in release 0.5.0.

**Trigger.** An operator rolls back a completed release, and an update supersedes that rollback.

**Effect.** Added replicas, `service abort` and the automatic rollback all selected the release that the operator was undoing.

**Cause.** The unfinished rollback counted as unproven, so the undone release stayed the fallback. New slots of a canary stage got the oldest retained revision, which was that release too.

**Fix.** At level 6, a superseded rollback inherits the success of its target, and becomes the fallback. It stays retained, and new slots get it. An update with canaries is rejected while tasks of the undone release remain, because it would keep them until the promotion.

**Test.** `TestUpdateThatSupersedesARollbackReturnsToItsTarget` and `TestCanariesDoNotKeepARolledBackRelease`.

**Cost.** An update with canaries has to wait for such a rollback. A rollback to a revision that never succeeded still leaves the undone release as the fallback.
