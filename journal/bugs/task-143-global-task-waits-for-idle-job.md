# TASK-143: a global service waited for an idle job, and named no remedy

Found by an independent tester (a model) with the volume oracle.

**How it showed.** A global service and a scheduled job shared a new volume. The global tasks stayed pending until the first run, and their message referred to a reason that the idle job did not have.

**Cause.** Replicas get their instances before global tasks do, and a scheduled job gets its instance only in a run.

**Fix.** The message names `quorate job run`. The order remains, because the job could otherwise find no worker for its instance.

**Test.** `TestGlobalTaskThatWaitsForAnIdleJobNamesTheRemedy`.
