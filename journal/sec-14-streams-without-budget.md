# SEC-14: a deployer can flush three event streams (open)

Found by a developer (a model).

**Trigger.** A deployer causes many task events.

**Effect.** They displace the history of three streams in less than a day.

**Cause.** The streams of the cluster's own events have no budget: see [event-history.md](event-history.md).

**Not fixed yet.** No fix was attempted.

**Test.** No script shows it: found by reading the code, and not reproduced.
