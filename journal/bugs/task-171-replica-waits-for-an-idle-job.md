# TASK-171: a replica waited for a job that was at 0 replicas, or had finished

**Found by** an independent tester of volumes, and a reviewer (models).

**How it showed.** A scheduled job was scaled to 0 during a run, and the database that shared its volume could not restart until that run ended. A global task waited without end for the placement of a job that a restore had failed.

**Cause.** The handover took 0 replicas for a departure, although a scheduled run keeps its replicas. The search for replicas that still need a store did not skip finished slots.

**Fix.** From feature level 6, a service counts as stopped only if it has no active run, and a finished slot of a job without a schedule needs no store.

**Cost.** If such a job runs again, the global task's instance may occupy the only worker that it admits. Its message then names the remedy.

**Tests.** `TestWriterRestartsBesideTheRunOfAJobThatWasScaledToZero` and `TestGlobalTaskDoesNotWaitForAJobThatARestoreHasFailed`.
