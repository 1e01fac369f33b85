# NET-6: a change of networks or ports applies to the old tasks at once (open)

Found by an independent tester of the service networks (a model).

**Trigger.** An update changes a service's networks or published ports.

**Effect.** Old tasks lose their names and ports at once, and the new network reaches them.

**Cause.** The directory publishes all endpoints under the names of the current template, while a task's own networks and ports are those of its
revision.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `networks/network-change-cuts-off-old-tasks.sh`, `networks/network-change-exposes-old-tasks.sh`,
`networks/port-change-closes-both-ports.sh` in `internal/e2e/knownissues/testdata` to fail.
