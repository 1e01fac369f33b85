# CLIENT-29: a global job whose task was stopped counted as complete

Found by an independent tester of clients' request histories (a model). A worker was drained while its task ran, and the command printed `1/1 complete`.

**Cause.** The wait ignored a fall of a global job's replica count.

**Fix.** It fails if a replica disappears that had not completed. During a rollout, whose constraints may remove replicas, only one with a starting task or
a running new one counts. A tester of this fix (a model) found that its first version omitted starting tasks.

**Cost.** The wait can also fail if the update itself excludes a worker on which a task of the previous run is still starting.

**Test.** `TestGlobalJobFailsIfAnUnfinishedReplicaLosesItsWorker`.
