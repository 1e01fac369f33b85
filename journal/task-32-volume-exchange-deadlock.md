# TASK-32: two services that exchange volumes deadlock (open)

Found by an independent tester of the volumes (a model).

**Trigger.** Two services exchange their volumes in one deploy.

**Effect.** Each waits for the other's old task for ever.

**Cause.** `pullsBeforeStop` keeps the old task while the slot awaits others, and that task blocks the other slot. Release 0.3.0 does not have this
bug.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `volumes/volume-exchange-deadlocks.sh` in `internal/e2e/knownissues/testdata` to fail.
