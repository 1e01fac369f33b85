# LOSS-2: A rename starts empty if the replica was not in slot 1

Found by an independent tester of orchestration (a model). A scale-down left slot 2, which later got a volume. The renamed service started in slot 1,
on another worker.

**Cause.** The inherited location was looked up by slot number, and a new service began with slot 1.

**Fix,** from feature level 4. A new slot takes the lowest number under which an idle claim has data, which also finds `data-{{.Task.Slot}}`. The
first slot of a service otherwise follows the first slot of the other.

**Test.** `TestRenameFindsTheVolumeOfAnySlotAndSpelling`.

**Cost.** None.
