# HALT-140: overloaded managers made tasks with large secrets fail

Found by the lab on [separate machines](../overloaded-concentrators.md).

**Symptom.** During a collapse of [HALT-133](halt-133-saturated-concentrators.md), five of a million tasks exited without a fault, and were replaced.

**Cause.** All five used the workload's only secret whose reply exceeds 4 KiB, and therefore waits for the pacer. There it can be behind the reads of the whole fleet, and the manager dropped it silently after 10 s. A worker that
holds a lease fails a task after 30 s without shares. The exits' messages were not recorded, so this cause is inferred from that secret and from the code.

**Fix.** The manager says that it has postponed the reply. The timeout does not run while two managers say so, one of which is honest.

**Tests.** `TestLargeSecretBehindTheReadsOfTheFleetIsPostponed` and `TestSecretThatTwoManagersPostponeFailsNoTask`. No later run had such an exit, but neither did two more of the old build.

**Cost.** An agent of 0.5.0 takes that reply for a refusal, and fails the task as before.
