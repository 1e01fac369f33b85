# LOSS-40: a job between two scalings changes the slot number

Found by an independent tester of the volumes (a model), in 2 of 2 runs.

**Trigger.** The only replica has slot 2, and shares its image, command and a host path with another service. It is scaled to 0, a job runs, and it is scaled to 1.

**Effect.** It returns as slot 1, on an empty volume.

**Cause.** A regression from the fixes of [TASK-42](task-42-transfer-rules-block-sharing.md). The job's takeover counts as `IsSuperseded`.

**Fix,** from feature level 4. If a slot has a claim on a volume with `{{.Task.Slot}}`, `SeekClaimedSlot` takes no lower number from a mount that all slots have in common.

**Test.** `TestTakeoverByAJobKeepsTheSlotNumber`.

**Cost.** None known.
