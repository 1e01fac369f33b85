# TEST-5: a bound on allocations had been loosened, and a retry had no count

**Found by** an independent reviewer (a model), in the history.

**How it showed.** Commit 91e7fd6 let a manager allocate 12 bytes instead of 8 for each byte from a faulty peer, and gave no reason. Since commit 20d0ea6, the
demonstration repeated an attack whose faulty manager was deposed before it acted, until the step timed out.

**Cause.** The test passes without the higher bound, so the cause of that change is unknown. The retry was a recursive call.

**Fix.** The bound is 8 again. An attack runs at most five times, and then the demonstration fails with that cause. As before, only an attempt that did no harm is repeated.

**Tests.** `TestWorkForEachPeerInComposedSchedules` passes with the restored bound. `TestAttackIsRetriedOnlyAfterADepositionAndUpToTheLimit` covers the count.

**Cost.** None.
