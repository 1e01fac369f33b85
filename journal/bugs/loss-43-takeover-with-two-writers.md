# LOSS-43: two writers after a takeover within one stack

Found by an independent tester of the volumes (a model), in 2 of 2 runs.

**Trigger.** One deploy created two services. One takes the volume over while the other has 0 replicas, and that one is scaled up.

**Effect.** Both write the volume.

**Cause.** A regression from the fixes of [TASK-42](task-42-transfer-rules-block-sharing.md). `isCreatedWith` also applies after a takeover.

**Fix,** from feature level 4. The exception for services of one deploy ends when a service takes the slot's copy over.

**Test.** `TestTakeoverByAServiceOfTheSameDeployDelaysAScaleUp`.

**Cost.** A service that is meant to share the local volume after such a takeover waits for `service move`.
