# TASK-85: a task starts beside a stopping one whose memory it needs

Found by an independent tester (a model), in release 0.4.0.

**How it showed.** Tasks that reserved 8 GiB ran on a worker with 4 GiB during a stop grace period.

**Cause.** CPU and memory were freed at the order to stop.

**Fix.** At feature level 5 they are freed at the confirmed exit. A successor in the same slot shares them, because its worker starts it only after that exit, so an update
in place still needs no spare capacity and no further consensus round. The raise reserves for the tasks that are stopping.

**Tests.** `reservation_test.go` in `internal/state/orchestrator`, and the check of every block that assigns a task in `checkWorker`.

**A regression of the fix.** A second tester found that `service scale b=4 a=0` on a full worker exited with 6 after 5 s, because the CLI took every pending task for
blocked. `ServiceInfo.awaits_stopping_tasks` now says that the exits will make room, and the wait continues (`TestPendingServiceSaysWhetherStoppingTasksMakeRoom`).
The check in `checkWorker` also applied to no block at first, because it took the sequence number from a task ID with the wide layout's shift.
