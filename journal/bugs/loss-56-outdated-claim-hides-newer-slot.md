# LOSS-56: an outdated claim hid the data of a later service with its name

Found by a developer (a model), in seed 12648 of `TestRandomHistoriesOfSeveralServicesKeepEachVolume`. It was not reproduced outside the simulation.

**Trigger.** A database has slot 3, gets slot 1 through a change of mode, and is then renamed between two names that it had with slot 3.

**Effect.** It started on an empty host path, instead of waiting for a move from its removed worker.

**Cause.** `ListCounterparts` took only the previous name's claim with the same number, which an earlier service of that name had left.

**Fix,** from feature level 4. If that claim is not current, the first slot also reads the name's first claim, if a later service has made it.

**Test.** `TestRecordedHistoryWithAnOutdatedSlotKeepsEachVolume`.

**Cost.** None known.
