# TOOL-41: a tombstone expires early if cluster time lags at the removal

Stated by its authors (models) as a limit in [TASK-151](task-151-schedule-begins-in-the-past.md).

**How it shows.** A removal in the first blocks after an outage of the managers can be undone for up to an hour less than 24 hours.

**Cause.** A lifetime that begins at a command begins at cluster time, which those blocks still have from before the outage.

**Fix.** From feature level 6, a jump of cluster time [moves the removals](../../docs/internals/tombstones.md#after-an-outage) of its last 5 s to the new time. The time at which the client signed
would not do, because a command can be signed before the outage and proposed after it.

**Test.** `TestTombstoneOfTheFirstBlockAfterAnOutageLasts24Hours`, and a planted bug. Two tests that jumped the clock directly after a removal now let 5 s pass first.

**Cost.** A removal that did happen just before an outage shows a later time, and stays restorable for up to an hour longer.
