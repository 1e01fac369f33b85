# TASK-77: a worker refuses its own volume after one error of the plugin (open)

Found by an independent tester of containers (a model), in 3 of 3 runs with Docker 20.10.24.

**Trigger.** A volume plugin's `Get` returns an error during one restart of a task.

**Effect.** The task fails with "its data is missing", although the data exists. After the outage every attempt fails with "it exists and was not created by a worker".

**Cause.** The engine drops the volume's labels after that error. `ensureVolume` knows a worker's volume only by its label.

**Failed attempt.** Accepting a plugin's volume without the label if the assignment has its required bit made the tester's script pass. But when the volume was deleted and created again by hand,
the database started and lacked 10 of 10 records. The unchanged code refused that volume. The attempt was discarded, because it replaces an outage with an empty start.

**Not tried.** The worker could record the volume's creation time, but the tester's plugin reports none.

**Workaround.** An administrator checks that the volume has its data, and runs `service move SERVICE.SLOT --without-data --to` the same worker. In one run the task then started with 10 of 10 records.

**Test.** `TestPluginVolumeOutlastsAFailedLookup` is expected to fail.
