# LOSS-114: at 0 replicas, the canary stage accepted a change of mounts or of the mode

**Found by** an independent tester who followed the leads of a review (a model).

**How it showed.** An update awaited its promotion, and the service was scaled to 0. A change of its mount was accepted. After the scale to 2, one replica wrote to each volume. The service could also become a job that awaited a promotion.

**Cause.** `checkCanaryUpdate` skipped every service without slots, although an existing canary stage outlasts the scale to 0 and gives new slots the earlier revision.

**Fix.** From feature level 6, the checks apply whenever the service has slots or a canary stage.

**Cost.** None.

**Test.** `TestCanaryStageOfAServiceWithoutSlotsStillRejectsChanges`.
