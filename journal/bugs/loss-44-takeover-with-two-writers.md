# LOSS-44: two writers if equal variables have another order

Found by an independent tester of the volumes (a model), in 2 of 2 runs.

**Trigger.** A service with the same environment in another order takes a shared volume over, and the old one is scaled up.

**Effect.** Both write the volume.

**Cause.** A regression from the fixes of [TASK-42](task-42-transfer-rules-block-sharing.md). The comparison of the environments depends on their order.

**Fix,** from feature level 4. The variables are sorted before the comparison.

**Test.** `TestTakeoverWithReorderedVariablesDelaysAScaleUp`.

**Cost.** None known.
