# NET-15: a deploy captures a port that a process has just closed (open)

Found by an independent tester of the service networks (a model).

**Trigger.** A port is published within 30 s after a process of the machine has closed it.

**Effect.** The service captures the port.

**Cause.** The agent tracks listeners only while some port is published, and only in memory.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `networks/deploy-captures-restarting-listener.sh` in `internal/e2e/knownissues/testdata` to fail.
