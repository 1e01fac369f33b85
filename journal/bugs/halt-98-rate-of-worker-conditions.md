# HALT-98: 100,000 container workers needed minutes to register

**Found** in the measurements of [a large fleet](../large-fleet.md).

**Trigger.** All workers state a new condition at once, such as their tunnel or the key of their store, at their first start or at a raise of the feature level.

**Effect.** The cluster applied 594 to 804 small conditions a second with 20,000 synthetic workers. A worker's tasks that need the condition waited meanwhile.

**Cause.** A report had at most 128 conditions in 14 KiB, which is under 100 of container workers. The next ones followed only with the next report that was due, up to 250 ms after the commit.

**Fix.** From feature level 6, a report has 512 conditions in 56 KiB, which take their fields from its status updates. At every level, a commit that applies the conditions causes the next report.
The state machine matches the conditions of two reports by their workers' keys, because comparing all pairs would take 16 times as long as before.

**Test.** `TestManagersApplyTwoThousandConditionsASecond` has 4,000 container workers, and 30 ms between the managers each way. It applied 686 conditions in 2 s before, and all in 1.5 s after, which extrapolates to
under 40 s for 100,000. That is virtual time, in which execution is free. It was not measured on a large fleet.

**Cost.** While conditions wait, reports have up to 42 KiB more, and room for up to a third fewer status updates.
