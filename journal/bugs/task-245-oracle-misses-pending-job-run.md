# TASK-245: the oracle reports a stuck slot behind a scheduled job that fits nowhere (open)

**Found by** [the oracle](../volume-oracle.md), with seed 7025163, in 1 of 30,000 histories at level 6.

**How it shows.** A global task waits for a scheduled job that needs an instance with the same source, and the job fits on no worker. The oracle reports that no remedy works.

**Cause.** This is a false alarm. The wait is [the documented rule](../../docs/internals/volume-objects.md), and its message names `quorate job run`. During a run, the job's slot reports "insufficient CPU", which has a remedy.
The oracle does not follow `job run`. It also misses the scheduled runs: they begin every 10 blocks and time out after 5, and `waitForChange` queries every 10 blocks, always between two runs.

**Test.** `TestRunOfAnIdleJobRevealsTheRemedyOfAGlobalTask` is expected to fail.
