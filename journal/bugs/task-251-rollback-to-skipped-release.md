# TASK-251: a rollback returned to a release that an earlier rollback had skipped

**Found by** the [workload histories](../workload-histories.md), in about one of 10,000.

**How it showed.** A scheduled job was updated from v1 to v2, got another constraint, and was rolled back to v1 while the run of v2 still succeeded. After a deploy of v3, `service rollback` restored v2.
`--to-revision` over several releases had the same effect, if the service was deployed again before the rollback had proved itself.
So did enough rotations of a secret after a rollback.

**Cause.** The fix of [TASK-238](task-238-second-rollback-restores-undone-release.md) counted only the revision directly before a rollback as undone. A rotation could also evict the revision that recorded the rollback.

**Fix.** A rollback undoes all releases that have followed the one to which it returns. An evicted revision passes that record on to the next one of its release. Only revisions of level 6 record a rollback.

**Tests.** `TestRollbackPassesOverEveryReleaseAfterTheTargetOfAnEarlierRollback`, `TestRotationsDoNotMakeAServiceForgetItsRollback`, and a seed in `TestWorkloadsThatHaveShownBugs`.

**Cost.** A rollback makes at most 45 more comparisons of specs.
