# TASK-184: a global job with a volume ran again after a restore

Found by an independent tester of the operator's tools (a model).

**How it showed.** The job's worker was off during the restore. After `restore finish --without` and `volume select`, the command ran a second time on the same data, under the restart condition `none`.

**Cause.** `stopTaskImmediately` took the path of jobs only for a replicated one. It vacated a global slot, so nothing asked whether the task could run again.

**Fix.** From level 6 every immediate stop of a job's task waits for its outcome, and applies `Store.CanRunAgain`. That covers lost copies, selections, moves without data and handovers.

**Test.** `TestGlobalJobWhoseVolumeIsLostInARestoreDoesNotRunAgain`.

**Cost.** An interrupted global job restarts only after its exit is confirmed.
