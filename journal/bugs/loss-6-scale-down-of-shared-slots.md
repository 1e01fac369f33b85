# LOSS-6: A scale-down keeps the empty shared volume

Found by an independent tester of containers (a model). Scaling 1, 2, 1 with a shared `data-{{.Task.Slot}}` removed slot 1.

**Cause.** Only local volumes made a service lose its highest slots first.

**Fix,** from feature level 4. A shared volume for each slot does so too.

**Test.** `TestScaleDownKeepsTheFirstSharedVolume`.

**Cost.** Such a scale-down ignores the spread.
