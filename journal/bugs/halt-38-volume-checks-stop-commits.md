# HALT-38: volume checks that no budget counted stopped all commits (open below level 5)

**Found by** an independent tester (a model), in release 0.4.0.

**How it showed.** All commits paused for 14 to 33 s after a stack with many volumes for each slot, after `node rm --force` of a region, and after a scale-up beside stopping tasks.

**Cause.** For each slot, the checks of claims hashed each name again for every other service, and read every fence and every stopping task of the volume.

**Fix.** Level 5 has no such checks, and charges its own to budgets. A budget would change the hashes of level 4, so caches and indexes avoid the work there: the volume IDs of the
slots that were read last, the fences by kind, and the stopping tasks by slot. The longest block of the three tests fell from 3.2, 4.2 and 5.3 s of CPU time to 0.15, 0.3 and 0.3 s.
With real processes at level 4, on a busy machine, the first two triggers left 1.6 and 1.4 s between two commands.

**A fourth trigger** was found by reading the fix. A service that mounted a name as local scaled up beside 16,000 shared fences of that name, and one block took 47 s.
`FindLeftFence` now passes over consecutive slots at once. Then 162 combinations of fenced, stopping and running writers, scopes and scale changes took at most 0.21 s
for a block, with 3,000 replicas.

**Not fixed at level 4.** No budget bounds these checks. They still read each stopping writer of another service whose slots have gaps, and one fence for each gap.
One attempt to stall a block with the former took 0.3 s, and the latter was not tried.

**Tests.** `TestManyServicesWithTheSameVolumesForEachSlotStallNoBlock`, `TestForcedRemovalOfManyWritersStallsNoBlock`, `TestScaleUpBesideStoppingWritersStallsNoBlock`,
`TestScaleUpBesideManyFencesStallsNoBlock`.
