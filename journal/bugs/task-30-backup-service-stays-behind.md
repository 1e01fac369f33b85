# TASK-30: a backup service stays with its copy when its database is moved

Found by a developer (a model), by reading the code.

**Trigger.** A database is moved while a backup service mounts its volume.

**Effect.** The backup's next task waits.

**Cause.** A move releases only the slot that it names.

**Fix.** The next task of a reader follows the moved writer. A service that has written the copy still needs a move.

**Test.** `TestNextTaskOfABackupFollowsItsMovedDatabase`.
