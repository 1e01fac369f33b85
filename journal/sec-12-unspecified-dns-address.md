# SEC-12: `--dns 0.0.0.0` reaches the worker's loopback (open)

Found by an independent tester of access control (a model).

**Trigger.** `--dns 0.0.0.0`.

**Effect.** The task reaches port 53 on the worker's loopback without a grant.

**Cause.** The driver tests only `IsLoopback`, and the resolver forwards from the worker's namespace.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `access/dns-setting-reaches-host-loopback.sh` in `internal/e2e/knownissues/testdata` to fail.
