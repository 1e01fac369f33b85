# SEC-3: a team without credentials ran another's cached private image

**Found by:** an independent tester of the access guards (a model).

**How it showed:** It served only the image's manifest from its own registry. Or, for an image that was pulled by hand, it waited until the registry
was down, or named an invalid registry secret.

**Cause:** The engine downloads no layer that it has. An image without an access record ran after every pull error that was no denial.

**Fix:** Unusable credentials count as none, so the registry is still asked.
An image from a registry runs without that registry only for admitted services. If a new image shares layers with a private image of another
registry, the agent downloads them and compares their hashes. Refusing such images instead would refuse most public ones, which share a base.

**Test:** `TestImageThatSomeoneElseHasPulledRunsOnlyIfItsRegistryAgrees`, `TestRegistryMustHaveTheLayersThatItsImageSharesWithAPrivateOne` and
`TestDockerAnotherRegistryMustHaveTheCachedLayersOfAPrivateImage`.

**Cost and limits:** An image that was pulled by hand no longer starts for a new service while its registry is down; one from `docker load` does.
Shared layers are downloaded once more. The containerd image store may not record whether an image was pulled or built. Such an image still runs while
its registry is unreachable, because local builds would otherwise never run.

**What remains:** Without that record, the agent cannot tell such an image from a local build.
`TestPulledImageOfTheContainerdStoreNeedsItsRegistry` is expected to fail.
