# LOSS-71: after a restore, a global task started empty on a store whose key the backup lacked

**Found by** an independent checker of volumes (a model), before release 0.5.0.

**How it showed.** A backup preceded a worker's first report of its store. After the restore, that worker was removed, and its machine joined again. Its global task got an empty copy beside its data.

**Cause.** The machine counted as a new store. Its marker was ignored, because the backup had that copy in the store of the removed worker. The marker also kept the agent from reporting a foreign volume.

**Fix.** If the copy's store has neither a key nor a worker, the copy moves to the store that reports it. Its instances become lost, and `volume select` releases them.

**Cost.** A compromised worker that reports such an ID first hides the real copy from `volume ps` below level 6 ([SEC-73](sec-73-claimed-copy-hides-real-one.md)). The instance is lost either way, and its message names that worker.

**Tests.** `TestCopyOfTheRaiseFollowsItsStoreToANewWorkerAfterARestore`, `TestGlobalTaskFindsItsDataOnAStoreWhoseKeyTheBackupLacks`.
