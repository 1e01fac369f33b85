# TASK-245: the oracle reported a stuck slot behind a scheduled job that fits nowhere

**Found by** [the oracle](../volume-oracle.md), with seed 7025163, in 1 of 30,000 histories at level 6.

**How it showed.** A global task waited for a scheduled job that needed an instance with the same source, and the job fitted on no worker. The oracle reported that no remedy works.

**Cause.** This was a false alarm. The wait is [the documented rule](../../docs/internals/volume-objects.md), and its message names `quorate job run`. During a run, the job's slot reports "insufficient CPU", which has a remedy.
The oracle did not follow `job run`. It also missed the scheduled runs: they began every 10 blocks and timed out after 5, and `waitForChange` queries every 10 blocks, always between two runs.

**Fix.** Before it reports a stuck slot, the oracle starts the job that the message names, and follows the messages of that run. Every slot must still run in the end. Histories that passed before take the same steps, and the product is unchanged.

**Test.** `TestRunOfAnIdleJobRevealsTheRemedyOfAGlobalTask`.

**Other seeds.** Three histories with controls have stuck slots at level 5, and by their transcripts none has this cause.

- In 7002887, a global task waits for a job without a schedule after a restore. That matches [TASK-171](task-171-replica-waits-for-an-idle-job.md), and the shrunk history passes at level 6.
- In 7000763 and 7000136, a scheduled job is scaled to 0 while a slot of its run fits on no worker that its constraint admits. Both shrunk histories are also stuck at level 6.
  The run keeps its revision, so the deploys that the message advises do not reach the slot, and a job with 0 replicas has no next run to replace it.
  The manual states these rules, but the message does not. By reading, a scale-up lets the next run replace the pending one. That was not tested, and the oracle does not try it.
