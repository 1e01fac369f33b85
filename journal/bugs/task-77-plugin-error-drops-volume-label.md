# TASK-77: a worker refuses its own volume after one error of the plugin (open below level 5)

Found by an independent tester of containers (a model), in 3 of 3 runs with Docker 20.10.24.

**Trigger.** A volume plugin's `Get` returns an error during one restart of a task.

**Effect.** The task fails with "its data is missing", although the data exists. After the outage every attempt fails with "it exists and was not created by a worker".

**Cause.** The engine drops the volume's labels after that error. `ensureVolume` knows a worker's volume only by its label.

**Failed attempt.** Accepting a plugin's volume without the label if the assignment has its required bit made the tester's script pass. But when the volume was deleted and created again by hand,
the database started and lacked 10 of 10 records. The unchanged code refused that volume. The attempt was discarded, because it replaces an outage with an empty start.

**Fix,** from level 5. The [store](../volume-store.md) has a marker for the volume, so its labels do not matter. A failed lookup fails the task, and never makes the instance lost or
creates the volume. Someone who deletes the volume and creates it again by hand has replaced its data, as for an external volume: the plugin gives a worker nothing by which to tell.
Below level 5, an administrator checks the data, and runs `service move SERVICE.SLOT --without-data --to` the same worker.

**Tests.** `TestFailedLookupIsNoMissingCopy` and `TestOrderFindsOrRefusesExistingData`. `TestPluginVolumeOutlastsAFailedLookup` passes for level 5, and is expected to fail for level 4.
