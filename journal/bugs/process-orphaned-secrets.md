# Secrets of a process that never started stayed in memory

**Found by:** a failure of `TestRandomHistoriesKeepTheInvariants` on a loaded machine.

**How it showed:** After an agent was killed during a rollout and its directory was replaced by an older copy, 7 tasks had 8 secret directories.

**Cause:** From reading: the secrets are written before the task has a process. If the agent dies in between, only the ledger names their directory.

**Fix:** The name of that directory starts with a hash of the driver's own, and each start of the agent removes those that belong to no task.

**Test:** `TestRestartRemovesOnlyItsOwnSecretsThatNoTaskHas`.

**Cost and limits:** Directories that an earlier release has left stay until the reboot.
