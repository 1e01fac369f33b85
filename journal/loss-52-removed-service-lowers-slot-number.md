# LOSS-52: a removed service of the same image lowers a slot number (open)

Found by a developer (a model), by reading the code.

**Trigger.** Two services with one image use `data-{{.Task.Slot}}` in different slots. Both are removed, and the one with the higher slot is created again.

**Effect.** It takes the lower slot, with the other service's volume. Its own volume stays unused.

**Cause.** A regression from the fix of [LOSS-49](loss-49-rename-with-new-argument-leaves-host-path.md). The claims equal those of a rename with a new
argument whose lower slots have stayed pending, because a pending slot leaves no claim.

**Tried.** Preferring the same command loses the data of that rename instead, as in seed 502 of `TestRandomHistoriesWithNewArgumentsKeepEachVolume`.

**Test.** `TestRecreatedServiceKeepsItsSlotBesideARemovedOneWithItsImage` is expected to fail.

Seeds 23140, 43142, 51627 and 68853 of those histories also end in a higher slot than one that has had data. They have not been analyzed.
