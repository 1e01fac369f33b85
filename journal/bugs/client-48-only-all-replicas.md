# CLIENT-48: a warning said that "only 4 of 4 replicas" were updated

Found by an independent tester (a model).

**Trigger.** An update with canaries changes only the placement, returns to the spec that the other replicas run, or is of a service with one replica.

**Effect.** The CLI warned that only all replicas had the new revision. After a change of the placement, the promotion still had tasks to move.

**Cause.** `updated_tasks` compares task specs, and the warning took it for the number of canaries.

**Fix.** If that count is not below the replica count, the warning says only that the update awaits its promotion. The event `rollout.awaiting-promotion` had the same count, and now has none.

**Rejected.** Counting the slots of the current revision for the event gave 0 of 10 after a change of the placement that all tasks satisfied.

**Tests.** `TestWarningOfAPromotionCountsReplicasOnlyIfSomeAreOutdated` and `TestEventOfAnAwaitedPromotionDoesNotCountAllReplicasAsUpdated`.
