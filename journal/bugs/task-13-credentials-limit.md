# TASK-13: registry credentials could not be rotated after 16 versions

Found by an independent tester of access (a model). With one task start between each two rotations, version 17 was rejected, although no rollout was
unfinished.

**Cause.** Each task kept its version of the credentials in use, although only its pull reads them.

**Fix.** From feature level 4, tasks keep a version of registry credentials in use only while one of them is not running.

**Test.** `TestOnlyTasksThatMayPullKeepTheirRegistryCredentials`. The invariant that every secret of an assigned task is retained now excepts the
credentials of a task that has been ready.

**Cost.** None.
