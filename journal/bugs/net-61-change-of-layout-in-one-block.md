# NET-61: the change to routes on demand had no budget

Found by the feature's author (a model), before any release.

**Trigger.** A fleet grows far beyond 4,096 container workers while an old agent keeps it in a full mesh, and that agent is then upgraded.

**Effect.** One block rewrote every endpoint, which took 5.8 s of CPU on each manager at 100,000 workers. No command committed meanwhile.

**Cause.** The directory is derived from the state, and a single setting decided whether endpoints have routes.

**Fix.** A cursor in the state divides the workers into those whose endpoints have routes and the rest, and each block advances it within a budget.
The full mesh stays complete until the last block changes the setting, so agents need no third layout.

**Test.** `TestChangeToRoutesOnDemandSpansBlocksAndKeepsTheFullMeshUntilItsEnd`.
