# TASK-12: new registry credentials resumed a failed update

Found by an independent tester of access (a model). After `secret update`, the failed revision replaced the three remaining tasks of the working one.

**Cause.** A new secret version took the path of a deploy, which retries a paused rollout.

**Fix.** From feature level 4, a version that replaces no task only adds a revision. A deploy retries the update.

**Test.** `TestNewRegistryCredentialsResumeNoPausedUpdate`.

**Cost.** None.
