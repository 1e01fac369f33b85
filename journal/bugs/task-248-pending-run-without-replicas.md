# TASK-248: the pending run of a job with 0 replicas names remedies that do not work (open)

**Found by** [the oracle](../volume-oracle.md), with the seeds 7000763 and 7000136 at level 5. Both shrunk histories are also stuck at level 6.

**How it shows.** A scheduled job is scaled to 0 while a replica of its run fits on no worker that its constraint admits. The replica stays pending whatever deploy its message advises.

**Cause.** The run keeps its revision, and a job with 0 replicas has no next run to replace it. By reading, a scale-up releases the replica. No fix was attempted.

**Test.** `TestMessageOfAPendingRunWithoutReplicasNamesARemedy` is expected to fail.
