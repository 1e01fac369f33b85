# NET-21: the runtime copy of the endpoints outlives a downgrade (open)

Found by an independent tester of the service networks (a model).

**Trigger.** A worker returns to 0.3.0 and is upgraded again without a reboot.

**Effect.** It applies outdated endpoints until it reaches a quorum.

**Cause.** The agent prefers its runtime copy without comparing it with the durable file, which is the only one that 0.3.0 updates.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `networks/runtime-copy-outlives-downgrade.sh` in `internal/e2e/knownissues/testdata` to fail.
