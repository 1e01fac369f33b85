# TASK-238: a second rollback returned to the release that the first had undone

**Found by** a reviewer of the orchestrator (a model), as a lead. A test confirmed it.

**How it showed.** After an update from v1 to v2 had completed, `service rollback` restored v1. The same command again, as from a retry or a second operator, rolled v2 out and exited with 0.

**Cause.** The default target is the newest revision that has succeeded, and nothing recorded that a rollback had left it.

**Fix.** From feature level 6, a revision records that a rollback has made it. A rollback that follows it must name its revision, unless the default target has the tasks that
the first one restored. Going one release further back instead would be a guess, and wrong for a retry.

**Cost.** Docker's `service rollback` alternates between two specs. A script that relies on that needs `--to-revision`, which the rejection states.

**Test.** `TestSecondRollbackDoesNotReturnToTheUndoneRelease`.
