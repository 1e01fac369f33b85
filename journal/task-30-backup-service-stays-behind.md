# TASK-30: a backup service stays with its copy when its database is moved (open)

Found by a developer (a model), by reading the code.

**Trigger.** A database is moved while a backup service mounts its volume.

**Effect.** The backup's next task waits.

**Cause.** A move releases only the slot that it names.

**Not fixed yet.** No fix was attempted.

**Test.** No script shows it: found by reading the code, and not reproduced.
