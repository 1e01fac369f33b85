# TASK-192: after `stack restore`, the deploy of a changed job succeeded and never ran it

Found by an independent tester of orchestration (a model).

**How it showed.** The deploy printed `0/0 complete`, exited with 0, and updated the server that depends on the job.

**Cause.** The restore gives the job 0 replicas, and a file without a count keeps the current one.

**Fix.** The deploy fails before it changes anything, and asks for a count. It cannot choose one, because an operator may have scaled the job to 0 on purpose. Any other wait for a job with 0 replicas prints a warning. The fix needs no feature level.

**Test.** `TestChangedJobWithZeroReplicasNeedsAStatedCount`.

**Cost.** Such a stack file needs `deploy.replicas` once.
