# NET-19: a blocked tunnel does not impair one of two workers (open)

Found by an independent tester of the service networks (a model).

**Trigger.** One of two workers has a blocked tunnel.

**Effect.** It stays `ready`, and gets unreachable tasks.

**Cause.** A worker becomes impaired only if at least two peers are silent.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `networks/blocked-tunnel-stays-ready.sh` in `internal/e2e/knownissues/testdata` to fail.
