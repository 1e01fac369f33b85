# TASK-28: an update without tasks drops the fallback (open)

Found by a developer (a model), by reading the code.

**Trigger.** An update completes without any task, and the next one fails.

**Effect.** It pauses instead of rolling back.

**Cause.** An update that completes with 0 replicas, or with all of them pending, drops the fallback revision. Keeping it would hold its ports and
secrets for good.

**Not fixed yet.** No fix was attempted.

**Test.** No script shows it: found by reading the code, and not reproduced.
