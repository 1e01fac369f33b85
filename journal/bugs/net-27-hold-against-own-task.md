# NET-27: a task on the host's network holds its port against its successor

Found by an independent tester of the containers (a model).

**Trigger.** An update moves a service from the host's network to a published port with the same number.

**Effect.** Each new task is ready while its port is not served for up to 30 s, so the update can take all replicas down at once.

**Cause.** Since the fix of NET-15, the router remembers every listener of the machine, and cannot tell that one belongs to a task.

**Fix.** The driver names the containers on the host's network to the router. When a new listener appears, the router looks for its inode among the descriptors of
their processes. A task's closed socket then holds its port only against other services. Dropping the hold altogether was rejected: another team's ingress port would
get the task's connections while it restarts.

**Test.** `TestClosedListenerOfATaskHoldsItsPortOnlyAgainstOtherServices`.

**Cost and limits.** On a worker with such tasks, a check of the host that finds a new listener reads the control groups of all processes. A worker knows the service of
an ingress port only through its own tasks, so one that keeps no task of the service still serves the port only after 30 s.
