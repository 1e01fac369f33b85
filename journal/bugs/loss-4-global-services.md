# LOSS-4: Global services have no protection of volumes

Found by an independent tester of containers (a model). A rename with a global service on either side ran two writers, and a change from global to
replicated started empty.

**Cause.** Global tasks had no location, and were in no index of writers.

**Fix,** from feature level 4. They make claims, and pass through the same check of writers as replicated tasks.

**Test.** `TestChangeOfModeKeepsTheVolumeAndWaitsForItsWriter`.

**Cost.** One claim for each worker and volume of a global service. A replicated successor of a global service with several copies waits for `service
move --to`.
