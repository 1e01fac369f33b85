# HALT-12: two clocks that were ahead stop the cluster (open)

Found by an independent tester of the hosts (a model).

**Trigger.** Two managers' clocks are hours ahead for seconds.

**Effect.** Commands, restarts and evictions stop until real time catches up; `status` looks healthy, and a restore of a later backup does not help.

**Cause.** Cluster time never goes back. Clients date their sessions by the managers' clocks, so the state takes each session for expired, and the
orchestrator's clock stands still.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `hosts/corrected-clocks-stop-the-cluster.py` in `internal/e2e/knownissues/testdata` to fail.
