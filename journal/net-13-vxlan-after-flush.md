# NET-13: any host can inject VXLAN packets after a flush of the ruleset (open)

Found by a developer (a model), and reproduced by an independent tester (a model).

**Trigger.** With VXLAN, the host's ruleset is flushed.

**Effect.** Any host can inject packets until the repair.

**Cause.** The filter of source addresses is in the host's table, which a flush removes until the agent repairs it.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `networks/vxlan-after-flush.sh` in `internal/e2e/knownissues/testdata` to fail.
