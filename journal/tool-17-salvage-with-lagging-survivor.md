# TOOL-17: a salvage is refused if one survivor had been offline (open)

Found by an independent tester of the operator's tools (a model).

**Trigger.** A salvage while one survivor is behind the other's log.

**Effect.** The salvage is refused.

**Cause.** The lagging manager needs two peers to confirm a snapshot, and the salvage uses that manager's height. A copy of the other survivor's data
directory should help, but was not tried.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `operations/salvage-with-lagging-survivor.py` in `internal/e2e/knownissues/testdata` to fail.
