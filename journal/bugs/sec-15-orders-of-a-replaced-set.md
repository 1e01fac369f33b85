# SEC-15: orders of a replaced manager set stay valid for one lease (open)

Found by a developer (a model).

**Trigger.** A manager is replaced.

**Effect.** The old set's last orders stay valid for one lease.

**Cause.** A worker acts under its lease until that expires: see the [threat model](../../docs/internals/threat-model.md).

**Why it stays.** A worker that no message of the replacement reaches cannot tell it from a delay. It could ask three managers before each action, but their
replies would be old on arrival too, and every start would cost a round trip. The orders themselves were committed by the set that was then current.

**Expected failure.** `TestWorkerThatMissesAReplacementActsOnNoOrderOfTheOldSet`.
