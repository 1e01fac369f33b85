# TASK-85: a task starts beside a stopping one whose memory it needs

Found by an independent tester (a model), in release 0.4.0.

**How it showed.** Tasks that reserved 8 GiB ran on a worker with 4 GiB during a stop grace period.

**Cause.** CPU and memory were freed at the order to stop.

**Fix.** At feature level 5 they are freed at the confirmed exit. A successor in the same slot shares them, because its worker starts it only after that exit, so an update
in place still needs no spare capacity and no further consensus round. The raise reserves for the tasks that are stopping.

**Tests.** `reservation_test.go` in `internal/state/orchestrator`, and the check of every block that assigns a task in `checkWorker`.
