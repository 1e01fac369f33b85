# SEC-14: a deployer can flush three event streams (open below level 5)

Found by a developer (a model).

**Trigger.** A deployer causes many task events.

**Effect.** They displace the history of three streams in less than a day.

**Cause.** The streams of the cluster's own events have no budget: see [event-history.md](../event-history.md).

**Options.** The supported peak load alone fills `tasks` in 5 hours, so a budget that lasts a day cannot reject or drop what exceeds it. Crashing tasks also cause events
without any command to reject. A chain for each key needs up to 5,120 tails in the state and in each checkpoint. A budget for each prefix does not bound a deployer without one. One overflow for
all three streams would make `quorate events` scan task events. An overflow that shares its stream's size would halve the retention at peak load.

**Fix.** From level 5, each event about a service is charged to an operator: the signer of its cause, or else the deployer of the service's revision. Beyond that operator's budget, it
goes to an overflow stream of the same size. Nothing is dropped or rejected, and one key needs 31 hours to fill a stream. Queries and exports of a stream include its overflow, also an export
that began below level 5. An overflow enters the state hash with its first event.

**Cost.** A full archive grows from 4.5 to about 6 GiB, by calculation. An export reads overflow events up to twice. The events beyond a budget can still be displaced, and at peak load with one key
those are about 85% of `tasks`.

**Tests.** `TestOwnerBeyondItsBudgetDisplacesOnlyTheOverflow`, `TestOneKeyNeedsADayToFillAnyStream`, `TestEventsBeyondADeployersBudgetGoToTheOverflowAndStayReadable` and
`TestExportOfAStreamIncludesItsOverflow`.
Below level 5, `TestDeployerNeedsADayToFillTheStreamOfScaleDownsAtLevel4` is expected to fail.
