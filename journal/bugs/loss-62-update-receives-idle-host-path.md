# LOSS-62: an update that receives an idle host path starts on an empty one (open below level 5)

**Found by** an independent tester of workers (a model). 0.3.0 has it too.

**How it showed.** A service with its own local data got the host path of another service with its program, on another worker. It started on an empty directory
if the other service had been scaled to 0 or had lost the mount earlier. It also stopped waiting after ten further revisions. The data stayed on its disk.

**Cause.** `isHostPathTransferred` counts only a release since the revision that added the mount, and read that time from the revisions that are kept.

**Fix.** If that revision may be gone, the time of the last one without the mount counts: `TestWaitForAReceivedHostPathOutlastsTheRevisionHistory`.

**Second fix.** The removal of a service that was scaled down, and still has the mount, counts as a release. Its first claim records that time in `service_removed_at_ms`, a new field
of level 4. `TestUpdateWaitsForTheHostPathOfAServiceThatWasScaledDown` fails without it.

**Third fix.** An independent tester of volumes (a model) scaled the other service from 2 replicas to 1, and the receiver's second replica started on an empty directory.
The time was recorded only if the first claim had been released. That condition is gone: `TestUpdateWaitsForTheHostPathOfAReplicaThatWasScaledDown`.

**Not fixed.** The other service may stay at 0 replicas, or may have lost the mount or been removed earlier. That looks like an idle or removed tool with the same directory of logs.
An attempt counted every earlier release, and made the update in `TestNewestCopyOfAnAddedHostPathDelaysNoUpdate` wait, so it was dropped.
`TestUpdateWaitsForTheHostPathOfAServiceWithoutReplicas` is expected to fail.

**Cost.** After ten revisions, a replica that has not started with the path yet can wait for one that was released before its service got the mount.
[TASK-62](task-62-update-adopts-host-path-of-canary.md) now also applies to the replicas that a canary lost in a scale-down before its removal. The old task keeps running, and a move to either worker ends the wait.

## From feature level 5

With [volume objects](../volume-objects.md), a host path is a volume with a store. An update that mounts it together with data of another worker is rejected, unless it
states a new `volume`.

**Tests.** `TestUpdateWithAHostPathOfAnotherWorkerMustStateItsVolume`.
