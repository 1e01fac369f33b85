# LOSS-135: a deploy during the outage of a plugin deleted an existing volume

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A plugin had a volume that was made outside the engine, and was down when a service with that volume's name was deployed. The replica was placed again, the plugin returned, and the agent removed the volume.

**Cause.** The engine denies a volume whose plugin fails, so the agent recorded its intent to create one. The deletion of that copy then removed whatever had the name.

**Fix.** The worker removes only a volume with a worker's label ([LOSS-116](loss-116-removal-deletes-adopted-volume.md)). From feature level 6, a creation that is placed again deletes
[no volume of a plugin](loss-130-copy-removal-deletes-plugin-data.md) at all.

If the plugin returns inside the engine's creation, the engine puts the requested label on the existing volume, and the task would use that data. The worker therefore creates the volume only if the plugin has just
listed its volumes without that name. Otherwise the order fails and is repeated. A repeated creation that finds a volume without the label reports it as foreign. The failure of another plugin does not count.

A first fix only omitted the label, so the task still got the existing volume. No weaker check than the list exists: the engine gives the same answer for an absent volume and for a plugin that fails.

**Cost.** Each creation with a plugin lists that plugin's volumes. A plugin that never answers the protocol's `List` gets no new local volume. The error names the remedy: `docker volume create`, and an external mount.

**Tests.** `TestDeletionAfterAFailedCreationKeepsAForeignVolume`, `TestRetriedCreationRefusesAForeignVolume` and, with a real engine, `TestDockerOwnsAPluginVolumeOnlyIfThePluginHasConfirmedItsAbsence`.
