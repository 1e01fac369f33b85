# TOOL-14: a drained worker that returns to 0.2.0 starts no container (open)

Found by an independent tester of operations (a model).

**Trigger.** A drained container worker returns to 0.2.0.

**Effect.** It can start no container.

**Cause.** The router's namespace and its VXLAN device outlive the agent, and a drain does not remove them.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `operations/worker-downgrade-after-drain.py` in `internal/e2e/knownissues/testdata` to fail.
