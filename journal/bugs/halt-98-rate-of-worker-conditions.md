# HALT-98: 100,000 container workers need about 3 minutes to register (open)

**Found** in the measurements of [a large fleet](../large-fleet.md).

**Trigger.** All workers state a new condition at once, such as their tunnel or the key of their store, at their first start or at a raise of the feature level.

**Effect.** The cluster applied 594 to 804 conditions a second with 20,000 synthetic workers. The 3 minutes are extrapolated from that. A worker's tasks that need the condition wait meanwhile.

**Cause.** A report has at most 128 conditions, and a manager reports the next ones only after those have committed.

**Why it has no test.** The rate depends on the interval of reports in a fleet of tens of thousands of workers, which only a measurement on wall time has.
