# NET-119: after a restore, a worker that has not moved sends requests to another service's task (open)

Found by running the first script of [NET-3](net-3-outdated-endpoints.md) again. It is a regression: the script passed once on release 0.5.0, and once on 5867e679.

**Trigger.** A cluster is restored from a backup and assigns task addresses again, while a worker has not yet moved to the restored cluster.

**Effect.** Requests for one service on that worker are answered by a task of another tenant's service. The script failed in 2 of 2 runs on the current code.

**Cause.** Commit 4e1e3d8b, which holds the stop signal for NET-43, introduced it: in one run each, the script passes on its parent and fails on it. The earlier tasks now answer for longer, but the mechanism is not known.

**Fix and test.** No fix was attempted, and it has no expected-failure test yet.
