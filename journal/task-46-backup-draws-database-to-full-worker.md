# TASK-46: a backup draws its database to a full worker (open)

Found by an independent tester of the volumes (a model), in 2 of 2 runs.

**Trigger.** One deploy creates a database and a constrained backup service, which starts on a worker without room for the database.

**Effect.** The database stays pending, unlike in 0.3.0.

**Cause,** by reading. A regression from the fixes of [TASK-42](task-42-transfer-rules-block-sharing.md). The order of placement depends on constraints alone. Without it, the two start on different copies.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `transfers/backup-draws-database-to-full-worker.sh` in `internal/e2e/knownissues/testdata` to fail.
