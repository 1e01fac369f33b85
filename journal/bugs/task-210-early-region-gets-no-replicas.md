# TASK-210: a region that returns before the replacements are ready never gets its replicas back (open)

Found by an independent tester of orchestration (a model), in release 0.5.0. No fix was attempted.

**How it shows.** A region's worker loses power, is evicted, and returns while the replacements are still starting. Replicas of 2/2/2 become 0/3/3, and stay so beyond the return delay of 5 minutes.

**Cause.** Only `stopTask` records a region's loss, when the replacement is ready. The returned worker reports the exits of the old tasks first, and `applyExit` drops them without one.

**Workaround.** Run `quorate service rebalance`.

**Test.** `TestRegionThatReturnsBeforeTheReplacementsAreReadyGetsItsReplicasBack` is expected to fail.
