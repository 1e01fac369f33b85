# NET-18: a removed service's virtual address is reused at once (open)

Found by an independent tester of the service networks (a model).

**Trigger.** A service is created just after another is removed.

**Effect.** It gets that virtual address, and the requests of clients that kept it.

**Cause.** The allocator gives the address that was freed last to the next new service.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `networks/virtual-address-is-reused-at-once.sh` in `internal/e2e/knownissues/testdata` to fail.
