# TEST-43: the volume oracle took two replicas of one scheduled run for a second writer

**Found by** the volume oracle, in 1 of 12,000 histories at feature level 6 (seed 10423).

**How it showed.** A scheduled job was scaled to 0 during a run. Two of its replicas then restarted on one instance, and the oracle reported a second writer.

**Cause.** The check was wrong. It required every new task to wait for the tasks of a service with 0 replicas. Scaling a scheduled job affects only its next run, and the replicas of a job may write together.
Feature level 5 does make other writers wait for such a run, which was [TASK-171](task-171-replica-waits-for-an-idle-job.md). That fix changed the rule and not the oracle, and no default seed has the case.

**Fix.** From feature level 6, the oracle does not count a job's task as departed while its scheduled run is in progress. The rule for one slot, and all rules at level 5, are unchanged. Transcripts now show which jobs have a schedule.

**Test.** `TestReplicasOfAScheduledRunRestartBesideEachOtherAtZeroReplicas`.
