# TEST-1: a test of catch-up depended on the machine's speed

**Found by** CI, and explained by an independent reviewer (a model).

**How it showed.** `TestFaultyManagerCannotDelayTheCatchUpOfARestartedManager/control` failed when the process lost CPU time after its backlog was built.

**Cause.** The test built the backlog in 8 s at one speed, and allowed 8 s of wall time to replay it at another, under the race detector. Catch-up ran at twice
the speed of the chain throughout. [HALT-11](halt-11-slow-link.md) is not the cause: it needs a response that outlasts a timeout of 2 or 5 s, and this test has
blocks of a few hundred bytes on loopback.

**Fix.** Both tests of `slow_catchup_test.go` run on virtual time, with the same workloads and limits. A build with the race detector has no virtual time, so
`scripts/test` runs them without it. The backlog is now about 1,940 blocks on every machine, and the test requires over 1,500. With the honest peers' streams
held back, the faulty case fails.

**Cost.** These two tests no longer measure CPU time, and have no race detector. `internal/replica` still tests catch-up with it.
