# SEC-74: the copies of one command could exceed a key's quota (partly fixed)

Stated by its authors (models) as a limit in [TASK-95](task-95-volume-limits.md).

**How it showed.** A key with a quota of 64 copies had 60, and deployed a service with 30 new volumes. It then had 90 copies.

**Cause.** The scheduler creates copies after the command, and does not check quotas.

**Fix.** From feature level 6, a command that deploys, scales up or moves counts the instances that the key's replicas still lack, also those of earlier commands that are pending. It is rejected if it raises that sum above the quota.

**Cost.** Only a key whose copies and 64 for each replica would exceed its quota is counted, and its scale-ups then run on a fork. Beyond about 32,000 mounts of unsettled services, the count takes further instances for missing.
A worker that joins still adds a copy for each volume of a global service, as it adds a replica.

**Tests.** `TestCopiesOfOneCommandStayWithinTheQuota` and `TestCopiesOfPendingAndAddedReplicasCountInTheQuota`.

## Open: an automatic rollback

**Found by** an independent tester of this fix (a model), in 2 of 2 runs.

**How it showed.** A key with a quota of 256 copies had 240. It updated its service to a spec without mounts and with the failure action `rollback`, and scaled it from 2 to 4 replicas during the monitor period. The update failed, and the rollback created 60 further copies.
Without the update, that scale-up is rejected. One rollback adds at most 64 copies for each replica. Whether a key can repeat it is untested.

**Cause.** `HasLocalVolumes` and `CountMissingInstances` read only the current revision, whereas the quotas of replicas and reservations also count the fallback. The tester reports the same gap for the quota of volumes.

**Fix.** None has been tried. Both functions would have to count the fallback's mounts too.

**Test.** `TestCopiesOfAnAutomaticRollbackStayWithinTheQuota` is expected to fail.
