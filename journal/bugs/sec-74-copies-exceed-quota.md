# SEC-74: the copies of one command could exceed a key's quota

Stated by its authors (models) as a limit in [TASK-95](task-95-volume-limits.md).

**How it showed.** A key with a quota of 64 copies had 60, and deployed a service with 30 new volumes. It then had 90 copies.

**Cause.** The scheduler creates copies after the command, and does not check quotas.

**Fix.** From feature level 6, a command that deploys, scales up or moves counts the instances that the key's replicas still lack, also those of earlier commands that are pending. It is rejected if it raises that sum above the quota.

**Cost.** Only a key whose copies and 64 for each replica would exceed its quota is counted, and its scale-ups then run on a fork. Beyond about 32,000 mounts of unsettled services, the count takes further instances for missing.
A worker that joins still adds a copy for each volume of a global service, as it adds a replica.

**Tests.** `TestCopiesOfOneCommandStayWithinTheQuota` and `TestCopiesOfPendingAndAddedReplicasCountInTheQuota`.
