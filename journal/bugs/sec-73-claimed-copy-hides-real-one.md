# SEC-73: after a restore, a compromised worker could hide a copy from `volume ps`

Stated by its authors (models) as a limit in [LOSS-71](loss-71-store-without-a-key.md).

**How it showed.** The backup lacked the key of a copy's store, and that store's worker was removed. A compromised worker reported the copy's ID first. `volume ps` then listed the copy on that worker, and not on the machine that had the data.

**Cause.** Such a copy moved to the first store that reported it, and later reports of its ID were ignored.

**Fix.** From feature level 6, the copy keeps one claim for each other worker that reports it, and `volume ps` lists them all. `volume select` is rejected while two workers claim it. Once `node rm` has removed the holder,
the copy moves to a remaining claimant. A store that has lost the copy in that way reports its markers again if it returns.

**Cost.** A compromised worker can block the selection of such a copy until it is removed, and the rejection names it. A copy that has moved below level 6 keeps no claims.

**Test.** `TestWorkerCannotHideACopyByReportingItsIDFirst`.
