# TASK-256: a move committed to a worker on which a job of its group could not run

**Found by** its authors (models), who stated the limit in the manual, and reproduced in the state machine's simulation.

**How it showed.** A database moved to a worker that could not pull the image of its nightly backup, or that another move had filled meanwhile. The command succeeded, and every later run would have failed or waited.

**Cause.** A job had no standby task, because it finishes before the stop. That overlooked its next run.

**Fix.** From feature level 6, a job has standby tasks if it has a schedule or has not finished. The commit only releases them, because the scheduler decides when a job runs.
A new standby task no longer ends the move's wait for a running job, during which no other job starts.

**Cost.** A move fails if its target cannot prepare such a job. Between its runs a job reserves nothing, on the target as on the source. A completed job without a schedule is not checked, so an image that is gone blocks no move.

**Tests.** `TestMoveNeedsTheImageOfAJobThatWillRunAgain` and `TestMoveReservesItsTargetForAScheduledJob`.
