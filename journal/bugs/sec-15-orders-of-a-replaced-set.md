# SEC-15: orders of a replaced manager set stay valid for one lease (inherent)

Found by a developer (a model).

**Trigger.** A manager is replaced.

**Effect.** The old set's last orders stay valid for one lease.

**Cause.** A worker acts under its lease until that expires: see the [threat model](../../docs/internals/threat-model.md).

**Why it stays.** A worker that no message of the replacement reaches cannot tell it from a delay. It could ask three managers before each action, but their
replies would be old on arrival too, and every start would cost a round trip. The orders themselves were committed by the set that was then current.

**Test.** `TestWorkerThatMissesAReplacementActsOnOrdersOfTheOldSetForOneLease` shows the limit.

**Independent check.** A second reader (a model) agrees, and adds the option that the argument omits: the old set could stop granting leases, and let them expire before the new epoch begins.
That stops all starts for those seconds, and still leaves a worker that pauses between its check and its action. `manager replace` gives the same guarantee without the interruption, because it returns only one lease
after the new epoch has begun. [Architecture](../../docs/internals/architecture.md#promises) states the limit beside P2.
