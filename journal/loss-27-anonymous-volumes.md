# LOSS-27: the data in an image's `VOLUME` path is removed with its task (open)

Found by a developer (a model), by reading the code.

**Trigger.** A task writes to a path that its image declares with `VOLUME`.

**Effect.** The data is removed with the task.

**Cause.** The engine creates an anonymous volume for the path, which belongs to one task.

**Not fixed yet.** No fix was attempted.

**Test.** No script shows it: documented behavior, for which no script was written.
