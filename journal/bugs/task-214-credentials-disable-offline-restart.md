# TASK-214: new registry credentials disabled offline restarts

Found by an independent tester of orchestration (a model).

**Symptom.** After a new version of a service's registry secret, and then a restart of the agent or a change to `--offline-restart process`, a crashed task stayed down in an outage.

**Cause.** The managers delete a version of credentials once all its tasks run. The agent required every secret of the spec for its restart plan.

**Fix.** A plan omits registry credentials, because a restart runs the image ID of the earlier run.

**Test.** `TestOfflineRestartNeedsNoRegistryCredentials`.

**Cost.** None. The agent no longer keeps those credentials in memory.
