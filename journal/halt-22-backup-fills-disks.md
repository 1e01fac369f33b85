# HALT-22: a finished backup fills the managers' disks (open)

Found by an independent tester of the operator's tools (a model).

**Trigger.** A backup while the managers' disks have little more room than the state needs.

**Effect.** All four managers fail for about a minute.

**Cause.** All four managers write the backup's file without a check of free space, and keep it for `backupDuration`.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `operations/backup-fills-manager-disks.py` in `internal/e2e/knownissues/testdata` to fail.
