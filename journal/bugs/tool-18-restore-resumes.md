# TOOL-18: a restore that is killed between its files resumes

Found by an independent tester of the operator's tools (a model). After a kill before `admin.yaml`, `backup restore` refused its own `cluster.trust`.

**Cause.** Only `admin.yaml` identified an earlier run.

**Fix.** If `cluster.trust` has the same backup, managers, administrator and choice of recovery key, the command writes the missing files for that
cluster. A new recovery key is `recovery.key.staged` until the trust file names it, so no `recovery.key` exists that the next run cannot verify.

**Test.** `TestInterruptedRestoreResumes`.

**Cost.** None. A killed `quorate init` still needs an empty directory: its administrator's key existed only in memory.
