# LOSS-62: an update that receives an idle host path starts on an empty one (partly fixed)

**Found by** an independent tester of workers (a model). 0.3.0 has it too.

**How it showed.** A service with its own local data got the host path of another service with its program, on another worker. It started on an empty directory
if the other service had been scaled to 0 or had lost the mount earlier. It also stopped waiting after ten further revisions. The data stayed on its disk.

**Cause.** `isHostPathTransferred` counts only a release since the revision that added the mount, and read that time from the revisions that are kept.

**Fix.** If that revision may be gone, the time of the last one without the mount counts: `TestWaitForAReceivedHostPathOutlastsTheRevisionHistory`.

**Not fixed.** An earlier release looks like that of a removed tool with the same directory of logs, for which an update must not wait
(`TestNewestCopyOfAnAddedHostPathDelaysNoUpdate`). A wider rule would also widen [TASK-62](task-62-update-adopts-host-path-of-canary.md), so none was tried.
`TestUpdateWaitsForTheHostPathOfAServiceThatWasScaledDown` is expected to fail.

**Cost.** After ten revisions, a replica that has not started with the path yet can wait for one that was released before its service got the mount.
