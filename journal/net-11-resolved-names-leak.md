# NET-11: resolved names leak until no name of a large network resolves (open)

Found by an independent tester of the service networks (a model).

**Trigger.** A worker's tasks resolve over 2,048 names in total, or a tenant has thousands of networks.

**Effect.** No further name of a large network resolves, or others' endpoints are stale.

**Cause.** The requests for names of small networks are never removed, and the resolver stops at 2,048. [key-shares.md](key-shares.md) describes the
stale endpoints.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `networks/resolved-names-exhaust-subscriptions.sh` in `internal/e2e/knownissues/testdata` to fail.
