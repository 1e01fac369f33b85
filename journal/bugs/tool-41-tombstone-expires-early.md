# TOOL-41: a tombstone expires early if cluster time lags at the removal (open)

Stated by its authors (models) as a limit in [TASK-151](task-151-schedule-begins-in-the-past.md). No fix was attempted.

**How it shows.** A removal in the first blocks after an outage of the managers can be undone for up to an hour less than 24 hours.

**Cause.** A lifetime that begins at a command begins at cluster time, which those blocks still have from before the outage.

**Test.** `TestTombstoneOfTheFirstBlockAfterAnOutageLasts24Hours` is expected to fail.
