# TASK-83: a rollback after a change of the count reverts the release

Found by an independent tester (a model), in release 0.4.0.

**How it showed.** After `service update --replicas 1`, `service rollback` restored the previous release, and kept the count.

**Cause.** A change of the count makes no revision, and a rollback saw only revisions.

**Fix.** At feature level 5 the service records such a change until its next revision. A rollback undoes it if a deploy made it, as in Swarm. After a scale the rollback is
rejected, with both remedies: undoing an autoscaler's last step would leave a bad release running, with exit code 0. A revision for each scale was rejected, because an
autoscaler would evict all ten kept revisions.

**Tests.** `count_change_test.go` in `internal/state/orchestrator`.
