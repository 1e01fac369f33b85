# TASK-235: a restored global job ran again on a worker that the backup excluded (partly fixed)

**Found by** an independent tester of the fixes (a model), as a gap in the fix of [TASK-184](task-184-restore-repeats-global-job.md).

**How it showed.** A worker was drained, or lacked a label, in the backup. The old cluster then admitted it, and the job completed there. When the operator repeated that `node update` after the restore, the job ran there a second time.

**Cause.** The restore failed only the slots of the workers that were admitted and active in the backup. Nothing marked the job itself.

**Fix.** From feature level 6, the restore marks each unfinished global job, and every slot that such a job gets later fails without a task. The next run ends that, and so does a deploy that changes the work of a job without a schedule.

**Cost.** Until then, the job also fails on a worker that is really new.

**Test.** `TestRestoredGlobalJobStartsNoTaskOnAWorkerThatIsAdmittedLater`.

**What remains.** A global job that was complete in the backup is not marked, so it runs on a worker that is admitted after the restore, even if the old cluster has run it there.
`TestGlobalJobThatIsCompleteInTheBackupStartsNoTaskOnAWorkerThatIsAdmittedLater` is expected to fail.
