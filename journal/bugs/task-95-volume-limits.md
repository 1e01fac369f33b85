# TASK-95: volumes lack a quota, a budget for removals, and a fast confirmation of stores

**Found by** reading the code of level 5, before any release had it.

| Gap | Fix | Test |
| --- | --- | --- |
| Volumes outlast their services, so one deployer could create all that the cluster may have. | Volumes and copies count in the usage of the stack that has created the volume. The volume's name would not do, because a grant can allow any. The scheduler creates copies later, so below level 6 they can exceed the quota ([SEC-74](sec-74-copies-exceed-quota.md)). | `TestVolumesThatOutlastTheirServicesCountInTheQuotaOfAKey`, `TestCopiesCountInTheQuotaOfAKey` |
| One command could remove any number of workers, with a fence for each mount. | A removal has a scan cost. | `TestRemovalOfManyWorkersWithVolumesIsLimitedByTheScanCost` |
| A report confirmed 16 stores, so a raise with 10,000 workers needed 625 rounds of reports. | Up to 128 conditions may fill the bytes that 16 large ones had, so reports get no larger. The time of such a raise was not measured. | `TestOneReportConfirmsAsManyStoresAsItsBytesAllow` |
