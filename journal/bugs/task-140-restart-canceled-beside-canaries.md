# TASK-140: a restart or a rebalance beside canaries replaced nothing

Found by an independent tester (a model) on containers.

**How it showed.** While an update awaited its promotion, `task restart` of a task of the earlier revision applied, and exited with 6. Its replacement was canceled within a second. A rebalance
moved no such task either.

**Cause.** The successor of an outdated container was held for its pull, as in an update, although it had the same revision. No rollout waited for that slot, so the end of the hold
canceled it. Stand-ins are not held, and the tests used only those.

**Fix.** From feature level 5, a successor that repeats an earlier revision is held only if its predecessor must stop first.

**Test.** `TestRestartReplacesAContainerOfAnEarlierRevision` and `TestRebalanceMovesAContainerOfAnEarlierRevision`.
