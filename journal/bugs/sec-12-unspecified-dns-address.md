# SEC-12: `--dns 0.0.0.0` reaches the worker's loopback

Found by an independent tester of access control (a model).

**Trigger.** `--dns 0.0.0.0`.

**Effect.** The task reaches port 53 on the worker's loopback without a grant.

**Cause.** The driver tests only `IsLoopback`, and the resolver forwards from the worker's namespace.

**Fix.** An unspecified address, in any notation, counts as loopback, so the task itself asks that server. The router also drops such a server from the settings of a container that
0.3.0 has started.

**Test.** `TestResolverDoesNotForwardToAnUnspecifiedAddress`.

**Cost.** None.
