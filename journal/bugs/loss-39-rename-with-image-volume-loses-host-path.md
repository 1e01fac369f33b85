# LOSS-39: a rename leaves a host path's data behind if the image has a `VOLUME`

Found by an independent tester of the volumes (a model), in 2 of 2 runs.

**Trigger.** A service with a bind mount, whose image declares another `VOLUME`, is renamed without `--prune`.

**Effect.** The new one starts on another worker, or writes beside the old one.

**Cause.** A regression from the fixes of [TASK-42](task-42-transfer-rules-block-sharing.md). `writesOtherVolume` counts generated volumes.

**Fix,** from feature level 4. A volume whose name is generated or contains `{{.Service.Name}}` does not count, because a rename changes its name too.

**Test.** `TestTakeoverOfAHostPathIgnoresVolumesNamedAfterTheService`.

**Cost.** A second database with the same program, a common host path and only such volumes waits for `service move`, unless one deploy creates both or constraints separate them.
