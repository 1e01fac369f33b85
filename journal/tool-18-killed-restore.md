# TOOL-18: a restore that is killed between its files does not resume (open)

Found by an independent tester of the operator's tools (a model).

**Trigger.** `backup restore` is killed between its output files.

**Effect.** It refuses to resume.

**Cause.** The command refuses to overwrite the files of its own incomplete run.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `operations/killed-restore-does-not-resume.py` in `internal/e2e/knownissues/testdata` to fail.
