# LOSS-26: a damaged event segment passes the check before a wipe (open)

Found by an independent tester of the operator's tools (a model).

**Trigger.** An event segment is damaged on the one manager that is not wiped.

**Effect.** It is not counted as missing, and its events are lost.

**Cause.** `internal/manager/archive` checks only the names of the segments at a start. `readFile` removes a damaged file when it reads it.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `operations/damaged-segment-is-not-counted.py` in `internal/e2e/knownissues/testdata` to fail.
