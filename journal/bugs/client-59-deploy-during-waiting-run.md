# CLIENT-59: a deploy misjudged a job whose run was waiting

Found by an independent tester (a model) on containers.

**How it showed.** After `job run` during a pause of orchestration, an update of the job failed with "another command has scaled job once from 1 to 0 replicas". The same status could also count as complete.

**Cause.** A job has 0 desired tasks while its run waits, and its other counts are still those of the previous run.

**Fix.** A job with a waiting run counts as starting.

**Test.** `TestUpdateState/requested_run_waits`.
