# TOOL-5: an agent's crash leaves a container without a network (open)

Found by an independent tester of operations (a model).

**Trigger.** The agent dies while it creates a container's interface.

**Effect.** The container has no network, and counts as ready.

**Cause.** `repairTask` takes an existing veth device for a configured one.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `operations/upgrade-crash-leaves-container-offline.py` in `internal/e2e/knownissues/testdata` to fail.
