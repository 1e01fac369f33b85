# HALT-27: three managers with old data never caught up with the fourth

Found by an independent tester of the managers (a model), also in 0.3.0. While one manager was down, the others started from one old copy of a data directory, and
then from another. Nothing committed after its return.

**Cause.** The journal kept the four manifests that were added last. Old snapshots displaced the current ones, so the fourth manager's snapshot had no second voucher.

**Fix.** The journal also keeps the four highest manifests.

**Test.** `TestOldSnapshotsDoNotDisplaceTheHighestManifests`.
