# NET-17: a VXLAN device keeps an old source address (open)

Found by an independent tester of the hosts (a model).

**Trigger.** With VXLAN, a worker's name gets a new address.

**Effect.** The worker stays cut off.

**Cause.** Only the peers' names are resolved again after a failed probe. The worker's own is resolved hourly.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `hosts/vxlan-keeps-old-source-address.py` in `internal/e2e/knownissues/testdata` to fail.
