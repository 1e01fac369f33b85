# TASK-142: a run that fit on no worker stopped its schedule for good

Found by an independent tester (a model) with the volume oracle, and shown on containers.

**How it showed.** A scheduled job reserved more CPUs than any worker had. After a deploy had corrected that, every instant was still skipped, and `job run` was rejected.

**Cause.** A run keeps its revision, has no timeout by default, and under `forbid` excludes the next one.

**Fix.** Under `forbid`, the next run replaces one that has an earlier revision if all its unfinished replicas are pending. No task overlaps then. For any other active run, the
rejection names the policy `replace`.

**Test.** `TestOverlapPolicyForbidReplacesAPendingRunOfAnEarlierRevision`.
