# SEC-73: after a restore, a compromised worker can hide a copy from `volume ps` (open)

Stated by its authors (models) as a limit in [LOSS-71](loss-71-store-without-a-key.md). No fix was attempted.

**How it shows.** The backup lacks the key of a copy's store, and that store's worker was removed. A compromised worker reports the copy's ID first. `volume ps` then lists the copy on that worker, and not on the machine that has the data. The instance counts as lost either way.

**Cause.** Such a copy moves to the first store that reports it.

**Test.** `TestWorkerCannotHideACopyByReportingItsIDFirst` is expected to fail.
