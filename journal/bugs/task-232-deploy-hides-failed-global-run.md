# TASK-232: a deploy during a run let a failed global job succeed

Found by an independent tester of rollouts and outages (a model), in release 0.5.0.

**How it showed.** During a scheduled run, a worker lost a required label and a deploy changed the task spec. The task on that worker exited with 1, and the run succeeded.

**Cause.** The fix of TASK-191 counted a failure only if the slot had the work of the newest revision. A scheduled run keeps the revision with which it started.

**Fix.** At level 6, `hasFailedTask` compares the slot with the revision of the run.

**Test.** `TestDeployDuringARunHidesNoFailureOnAnExcludedWorker`.

**Cost.** None.
