# TASK-238: a second rollback returned to the release that the first had undone

**Found by** a reviewer of the orchestrator (a model), as a lead. A test confirmed it.

**How it showed.** After an update from v1 to v2 had completed, `service rollback` restored v1. The same command again, as from a retry or a second operator, rolled v2 out and exited with 0.

**Cause.** The default target is the newest revision that has succeeded, and nothing recorded that a rollback had left it.

**Fix.** From feature level 6, a revision records that a rollback has made it. A rollback that follows it must name its revision if the first has undone a spec that had succeeded.
Going one release further back instead would be a guess, and wrong for a retry.

The [workload histories](../workload-histories.md) then showed that a deploy between the two rollbacks brought the bug back, if the first one's revision had not proved itself by then. The default
target now passes over every release that a later rollback has left.

**Cost.** Docker's `service rollback` alternates between two specs. A script that relies on that needs `--to-revision`, which the rejection states.

**Tests.** `TestSecondRollbackDoesNotReturnToTheUndoneRelease` and `TestRollbackPassesOverAReleaseThatAnEarlierRollbackHasUndone`.
