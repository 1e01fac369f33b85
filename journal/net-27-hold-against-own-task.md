# NET-27: a task on the host's network holds its port against its successor (open)

Found by an independent tester of the containers (a model).

**Trigger.** An update moves a service from the host's network to a published port with the same number.

**Effect.** Each new task is ready while its port is not served for up to 30 s, so the update can take all replicas down at once.

**Cause.** Since the fix of NET-15, the router remembers every listener of the machine, and cannot tell that one belongs to a task.

**Not fixed yet.** No fix was attempted. The driver would have to tell the router which sockets its tasks on the host's network have.

**Test.** `TestKnownIssues` expects `networks/published-port-waits-for-own-task.sh` in `internal/e2e/knownissues/testdata` to fail.
