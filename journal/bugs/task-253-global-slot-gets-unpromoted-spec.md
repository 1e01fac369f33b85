# TASK-253: a global slot got an unpromoted spec beyond the canaries

**Found by** the [workload histories](../workload-histories.md), in one of 100,000.

**How it showed.** An update admitted a further worker to a global service, and that worker had no room. An update with 1 canary superseded it. When room was freed, the worker started the new spec as a second canary.

**Cause.** A global slot whose own revision does not admit its worker starts the current one, and that rule ignored the canary stage.

**Fix.** At level 6, such a slot waits during the canary stage until the rollout takes it.

**Test.** `TestGlobalSlotThatOnlyTheCanariesAdmitWaitsForThePromotion`.

**Cost.** That worker has no task of the service until the promotion, unless its slot becomes a canary.
