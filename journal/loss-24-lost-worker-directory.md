# LOSS-24: the steps for a lost worker directory start a second writer (open)

Found by an independent tester of the operator's tools (a model).

**Trigger.** `node rm --force` of a worker that has lost its directory, while its containers run.

**Effect.** Two writers of a shared mount until the worker joins again.

**Cause.** A forced removal releases the worker's slots, and no agent is left to stop its containers.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `operations/lost-worker-directory-two-writers.py` in `internal/e2e/knownissues/testdata` to fail.
