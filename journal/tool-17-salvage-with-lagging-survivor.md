# TOOL-17: a salvage is refused if one survivor had been offline (open)

Found by an independent tester of the operator's tools (a model).

**Trigger.** A salvage while one survivor is behind the other's log.

**Effect.** The salvage is refused.

**Cause.** The lagging manager needs two peers to confirm a snapshot, and the salvage uses that manager's height.

**Why it stays.** The state hash chains the writes of each block, so a certificate cannot verify the content of a snapshot. The only manager that has the
state may be the faulty one, and could put its own operators and services into the backup. The lagging manager's state lacks acknowledged commands. Only an
operator can decide to trust one manager. The error now says how: copy its data directory to the other survivor. On real processes, the salvage then succeeded.

**Test.** `TestKnownIssues` expects `operations/salvage-with-lagging-survivor.py` in `internal/e2e/knownissues/testdata` to fail.
