# TASK-44: the managers rejected the mount removal that the command line advised

**Found by:** an independent tester of workers (a model).

**How it showed:** A new digest of the same tag had no `VOLUME`. `service update --mount-rm PATH --image IMAGE` was rejected with "upgrade this client".

**Cause:** The third fix of LOSS-27 compared only tags, so it took that update for a stack deploy by a client of 0.3.0.

**Fix:** The rule exempts a deploy with a new digest that names the expected version or revision. `service update` names one, and a stack deploy of 0.3.0 does not.

**Test:** `TestEditWithANewDigestMayRemoveAGeneratedVolume`.

**Cost and limits:** A program that sends an expected revision with a spec that it did not read from the service is not protected when the digest changes.
