# SEC-14: a deployer can flush three event streams (open)

Found by a developer (a model).

**Trigger.** A deployer causes many task events.

**Effect.** They displace the history of three streams in less than a day.

**Cause.** The streams of the cluster's own events have no budget: see [event-history.md](../event-history.md).

**Why it stays.** The supported peak load alone fills `tasks` in 5 hours, so a budget that lasts a day would reject it. Crashing tasks also cause events
without any command to reject. A fix needs a retention for each team, which changes the format of the history, and was not attempted.

A budget for `scale_downs` alone fails too, by calculation: 1 GiB a day is 43 MiB an hour, and the peak load writes 115.

**Expected failure.** `TestDeployerNeedsADayToFillTheStreamOfScaleDowns`.
