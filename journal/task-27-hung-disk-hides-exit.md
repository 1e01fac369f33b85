# TASK-27: a hung disk of a process worker hides a task's exit (open)

Found by an independent tester of the operator's tools (a model).

**Trigger.** The disk of a process worker blocks writes.

**Effect.** A dead task stays `1/1` and is not replaced.

**Cause.** The process driver writes its ledger before it reports an exit, and reports no problem of its disk.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `operations/hung-worker-disk-hides-exit.py` in `internal/e2e/knownissues/testdata` to fail.
