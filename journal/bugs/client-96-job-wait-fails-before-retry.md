# CLIENT-96: a job's wait fails although a later retry succeeds (open)

Found by an independent tester of known leads (a model). No fix was attempted.

**How it shows.** A job without `--restart-max-attempts` still fails 12 s after its first failure. The command reports a failure, while the cluster keeps restarting the job, which can then complete.

**Cause.** Such a job has no final failure, so the wait ends after `retryPeriod`.

**Workaround.** State `--restart-max-attempts`.

**Test.** `TestWaitOutlastsTheRetriesOfAJob` is expected to fail.
