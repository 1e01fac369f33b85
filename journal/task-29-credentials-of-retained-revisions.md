# TASK-29: new registry credentials do not reach retained revisions (open)

Found by a developer (a model), by reading the code.

**Trigger.** A rollback after a rotation of registry credentials, or `service update` after their rollback.

**Effect.** The older revision pulls with the old credentials, or the update with the newest.

**Cause.** Retained revisions and the fallback keep their version of the credentials. `applyImageOptions` can rebuild an inherited reference without
its version.

**Not fixed yet.** No fix was attempted.

**Test.** No script shows it: found by reading the code, and not reproduced.
