# TASK-80: a drain makes a job complete twice

Found by an independent tester (a model), in release 0.4.0.

**How it showed.** A job that ignored SIGTERM did its work twice during a drain, even with the restart condition `none`. A rebalance restarted it too.

**Cause.** Moves treated a job as a server, and the managers discarded the outcome of every stopping task. A lost label, a new constraint, a new secret version,
an eviction and the removal of a worker had the same effect.

**Fix.** At feature level 5 a job's task never moves: see [the design](../job-moves.md).

**Tests.** `job_test.go` and `job_history_test.go` in `internal/state/orchestrator`, and `TestOneManagerCannotDecideTheOutcomeOfAStoppedJob`.
