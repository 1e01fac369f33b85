# TASK-73: new replicas of a job ran its superseded revision

**Found by** an independent tester of the clients' record (a model). 0.3.0 has it too.

**How it showed.** One attempt of a job's new version failed, which paused the update, and its retry succeeded. `service scale` then ran the old version three
times, and exited with 0. In an update to 9 replicas of which 3 fitted at once, the 6 pending ones ran the old version after such a failure.

**Cause.** `GetNewSlotRevision` gives new slots the last revision that succeeded while an update is paused or has slots left to visit. That keeps a service
available, but a run of a job cannot be undone.

**Fix.** From level 4, each new slot of a job gets the current revision. Existing slots that a paused update has not reached keep theirs, also for retries,
as those of a service do.

**Test.** `TestNewReplicasOfAJobRunItsCurrentRevision` fails without the fix, for a paused and for a running update. Both of the tester's scripts pass with it.

**Cost.** A pause does not keep a broken revision from a job's pending or added replicas, or from a new worker of a global job. A rollback does.
