# TEST-43: the volume oracle took two replicas of one scheduled run for a second writer

**Found by** the volume oracle, in 1 of 12,000 histories at feature level 6 (seed 10423).

**How it showed.** A scheduled job was scaled to 0 during a run. Two of its replicas then restarted on one instance, and the oracle reported a second writer.

**Cause.** The check was wrong. It required every new task to wait for the tasks of a service with 0 replicas. Scaling a scheduled job affects only its next run, and the replicas of a job may write together.
The false alarm is possible at level 5 too. That level makes the writers of other services wait for such a run, which was [TASK-171](task-171-replica-waits-for-an-idle-job.md). No default seed has the case.

**Fix.** While a scheduled run is in progress, the oracle lets its own tasks start beside it and, from feature level 6, those of other services. The rule for one slot is unchanged. Transcripts now show which jobs have a schedule.

**Test.** `TestReplicasOfAScheduledRunRestartBesideEachOtherAtZeroReplicas`.
