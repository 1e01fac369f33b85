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
Shared layers are downloaded once more.

**Second fix:** With the containerd image store and API 1.48 to 1.52, an inspection does not tell a pulled image from a local build, so both ran while the registry was
unreachable, and neither ran if it refused. containerd does label each manifest that it pulls, and copies the label into the index of an export. The driver now reads that
index. A loaded image can have the label too, but its descriptor has annotations, which that of a pulled image lacks.
`TestPulledImageOfTheContainerdStoreNeedsItsRegistry` and `TestOnlyALocalImageOfTheContainerdStoreRunsWithoutItsRegistry` failed before this fix. On a real cluster with Docker 28.3.3 and
an unreachable registry, the pulled image ran before and was refused after. A loaded image, an imported one, and those of both builders still ran. Docker 29 was not run.

**Cost of the second fix:** After a failed pull, the agent streams such an image from the engine once, without storing it. An image that the engine cannot export needs its registry.
