# LOSS-54: a service that was removed before the raise and renamed after it missed its host path

**Found by** an independent tester of the upgrade (a model).

**How it showed.** On 0.3.0 a service wrote a bind mount on one worker, and a job had mounted that path on another. Both were removed. After the raise, the
service started under a new name on a third worker, without a message. Both 0.3.0 and a new cluster find its data.

**Cause.** Level 3 keeps no image and no time for a removed service, so both claims were equal, and a host path on several workers restricts nothing.

**Fix.** The raise marks the claim to which level 3 would have sent a new service (`is_level3_location`). It decides among otherwise equal copies of a host path.
A later release time would have done that too, but would have made the second of two removed databases wait when it is created again.

**Tests.** `TestRaiseKeepsTheHostPathOfARemovedService` fails without the fix. `TestRaiseKeepsTheVolumesOfTwoRemovedDatabasesApart` covers the second case.
