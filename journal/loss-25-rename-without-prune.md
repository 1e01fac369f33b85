# LOSS-25: a rename without `--prune` can start on an empty volume (open)

Found by a developer (a model), by reading the code.

**Trigger.** A service with a local volume is renamed without `--prune`.

**Effect.** The new one can start on an empty volume on another worker.

**Cause.** Two running services that both write a named local volume are not drawn to one worker. Joining them would put two databases on one
directory.

**Not fixed yet.** No fix was attempted.

**Test.** No script shows it: the remainder of a fixed bug, and not reproduced.
