# NET-10: task names and addresses fail on a large network (open)

Found by an independent tester of the service networks (a model).

**Trigger.** A network has over 256 names.

**Effect.** Task names and task addresses do not work until the service's name is resolved.

**Cause.** The worker derives task names, PTR records and permitted addresses only from the names to which it has subscribed.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `networks/large-network-drops-task-addresses.sh` in `internal/e2e/knownissues/testdata` to fail.
