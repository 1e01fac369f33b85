# CLIENT-96: a job's wait failed although a later retry succeeded

Found by an independent tester of known leads (a model).

**How it showed.** A job without `--restart-max-attempts` still failed 12 s after its first failure. The command reported a failure, and the gateway the state `failed`, while the cluster kept restarting the job, which then completed.

**Cause.** Such a job has no final failure, so the client invented one after a fixed period.

**Fix.** Only the cluster decides that a job has failed. Restarts without a limit and without a completion count as a lack of progress, which the caller's own timeout bounds as in every other wait: `--progress-timeout`, or the
gateway's `--timeout`. The error then says that the job may still complete, and the gateway's state stays `running`. An attempt that runs is never interrupted.

A wait without any bound, as in Swarm, would block a pipeline for good on a broken migration. A default limit of attempts would stop jobs that rely on their retries.

**Test.** `TestWaitOutlastsTheRetriesOfAJob`, `TestUpdateState`, and `TestDeployOfAJobWaitsForItsContainer` with real containers.

**Cost.** By default, a job that always fails ends a command after 2 minutes instead of 12 s, and a request to the gateway after 30 s.
