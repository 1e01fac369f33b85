# LOSS-55: the raise forgot a takeover, so a scale-up or a rollback started a second writer

**Found by** an independent tester of the upgrade (a model).

**How it showed.** On 0.3.0 a service was scaled to 0 or updated to another volume, and a second service took its volume. After the raise, a scale-up or a rollback
of the first gave two containers on that volume. Level 4 promises a wait or a refusal.

**Cause.** Level 3 records no takeover, and the raise derived one only for removed services.

**Fix.** `MigrateLevel3Takeovers` marks each copy that its service has left and another one with its program writes, or any other if a named volume has left the spec. A service without replicas has no claim on a shared volume,
so it becomes the predecessor of each other service with its program and that volume.

**Tests.** `TestRaiseKeepsATakeoverFromAServiceWithoutReplicas` and `TestRaiseKeepsATransferFromBeingRolledBack` fail without the fix.

**Cost.** The raise cannot tell a takeover from sharing. If one of two services with the same image and command that shared a volume has 0 replicas at the raise,
its scale-up waits, and says why.

**Two mistakes** in the first fix were found by an independent tester of the volumes (a model). It took any other writer of a directory of logs for a takeover
(`TestRaiseTakesNoSharingByOtherProgramsForATakeover`), and it missed a shared volume that had returned to the older service (`TestRaiseKeepsATakeoverByTheOlderService`).
A third tester (a model) found that it also missed a shared volume that had passed between two services of one deploy (`TestRaiseKeepsATakeoverWithinOneDeploy`).
So did two stopped services beside a newer one with another environment (`TestRaiseRelatesStoppedServicesBesideOneWithAnotherEnvironment`).
Comparing the environments then missed a pair that differed only at the raise, as a fourth tester (a model) found (`TestRaiseKeepsATakeoverWhileTheEnvironmentsDiffer`).
A fifth found the same within one deploy (`TestRaiseKeepsATakeoverWithinOneDeployWhileTheEnvironmentsDiffer`).
