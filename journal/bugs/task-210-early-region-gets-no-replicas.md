# TASK-210: a region that returns before the replacements are ready never gets its replicas back

Found by an independent tester of orchestration (a model), in release 0.5.0.

**How it shows.** A region's worker loses power, is evicted, and returns while the replacements are still starting. Replicas of 2/2/2 become 0/3/3, and stay so beyond the return delay of 5 minutes.

**Cause.** Only `stopTask` records a region's loss, when the replacement is ready. The returned worker reports the exits of the old tasks first, and `applyExit` drops them without one.
The loss was also forgotten if the first replacement had failed, because only its cause recalled the eviction.

**Fix.** At level 6, a slot records that its predecessor's worker has been evicted. The end of that predecessor counts as a loss if the slot has a task on another worker, whether it is stopped or exits.

**Tests.** `TestRegionThatReturnsBeforeTheReplacementsAreReadyGetsItsReplicasBack` and `TestRegionGetsItsReplicasBackIfTheirFirstReplacementsFail`.

**Cost.** Each stop and exit reads its slot once more.
