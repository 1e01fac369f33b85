# LOSS-8: The ninth mount is not protected

Found by an independent tester of earlier leads (a model). With eight caches before the data volume, making the caches disposable let the task leave
its data.

**Cause.** Only the first eight local mounts had locations.

**Fix,** from feature level 4. All 64 possible mounts have claims, and the raise adds the missing ones.

**Test.** `TestLastOfAllMountsPinsItsSlot`.

**Cost.** Up to 64 claims for each replica, within the limits of [LOSS-23](loss-23-claim-limit.md).
