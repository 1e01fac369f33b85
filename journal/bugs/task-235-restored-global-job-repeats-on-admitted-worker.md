# TASK-235: a restored global job ran again on a worker that the backup excluded

**Found by** an independent tester of the fixes (a model), as a gap in the fix of [TASK-184](task-184-restore-repeats-global-job.md).

**How it showed.** A worker was drained, or lacked a label, in the backup. The old cluster then admitted it, and the job completed there. When the operator repeated that `node update` after the restore, the job ran there a second time.

**Cause.** The restore failed only the slots of the workers that were admitted and active in the backup. Nothing marked the job itself.

**Fix.** From feature level 6, the restore marks each global job that was unfinished or has no schedule, and every slot that such a job gets later fails without a task. The next run ends that, and so does a deploy that changes the work of a job without a schedule.

The first fix marked only unfinished jobs. But a global job without a schedule is never finished in that sense: each worker that the old cluster admitted later added a replica. Sparing workers
with a new key would be a guess, because a machine that joined the old cluster after the backup has to join again.

**Cost.** Until the next run, the job also fails on a worker that is really new, and `job run` repeats it on all workers.

**Tests.** `TestRestoredGlobalJobStartsNoTaskOnAWorkerThatIsAdmittedLater` and `TestGlobalJobThatIsCompleteInTheBackupStartsNoTaskOnAWorkerThatIsAdmittedLater`.
