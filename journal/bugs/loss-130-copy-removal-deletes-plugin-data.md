# LOSS-130: the removal of an old copy deleted the data of a plugin that shares it

**Found by** a tester who followed the manual (a model), as the remainder of [an earlier fix](volume-store-review.md). It was argued from the code, and not run with such a plugin.

**How it showed.** A plugin gives every engine the same data, but reports Docker's scope `local`. After a move without data, `volume rm --copy` of the old copy deletes the running task's data.

**Cause.** The worker trusted the plugin's scope to say whether two copies are two sets of data.

**Fix.** From feature level 6, an order to delete says whether an instance with the same source remains. The worker then keeps the volume of any plugin, and removes only the marker.
That also covers the removal of one of several instances, and a creation that is placed again. Removing the whole volume still deletes all its data.

**Rejected.** Keeping the data only if the remaining copy was adopted would free more disks, but a plugin whose creation is idempotent shares its data without any adoption.

**Cost.** With a plugin that is really local, the old copy's disk is freed only by `docker volume rm` on its worker. An agent of 0.5.0 ignores the new field.

**Tests.** `TestDeletionOrderStatesWhetherAnInstanceWithItsSourceRemains` and `TestDeletionKeepsAPluginVolumeWhoseSourceIsInUse`.
