# LOSS-135: a deploy during the outage of a plugin deleted an existing volume (partly fixed)

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A plugin had a volume that was made outside the engine, and was down when a service with that volume's name was deployed. The replica was placed again, the plugin returned, and the agent removed the volume.

**Cause.** The engine denies a volume whose plugin fails, so the agent recorded its intent to create one. The deletion of that copy then removed whatever had the name.

**Fix.** The worker removes only a volume with a worker's label ([LOSS-116](loss-116-removal-deletes-adopted-volume.md)). From feature level 6, a creation that is placed again deletes
[no volume of a plugin](loss-130-copy-removal-deletes-plugin-data.md) at all.

If the plugin returns inside the engine's creation, the engine puts the requested label on the existing volume. The worker therefore asks for the label only if the plugin has just listed its volumes without that name.
A repeated creation that finds a volume without the label reports it as foreign.

**Cost.** Each creation with a plugin lists that plugin's volumes. If the list fails, `volume rm` later keeps the new volume, and the agent's log says so.

**What remains.** If the plugin returns inside the engine's creation, the task still uses the existing volume, which the cluster never deletes. Refusing every creation without a list would stop a plugin that cannot list at all.

**Tests.** `TestDeletionAfterAFailedCreationKeepsAForeignVolume`, `TestRetriedCreationRefusesAForeignVolume` and `TestDockerOwnsAPluginVolumeOnlyIfThePluginHasConfirmedItsAbsence`.

**Test of the remainder.** The subtest `refusal` of the last one is expected to fail.
