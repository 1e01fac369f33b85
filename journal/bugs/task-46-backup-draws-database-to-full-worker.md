# TASK-46: a backup draws its database to a full worker

Found by an independent tester of the volumes (a model), in 2 of 2 runs.

**Trigger.** One deploy creates a database and a constrained backup service, which starts on a worker without room for the database.

**Effect.** The database stays pending, unlike in 0.3.0.

**Cause,** by reading. A regression from the fixes of [TASK-42](task-42-transfer-rules-block-sharing.md). The order of placement depends on constraints alone. Without it, the two start on different copies.

**Fix.** The first user of a volume starts on a worker that also admits the readers, jobs and writers of the same block that will follow it, and has
room for them. If there is none, the database still waits and says why, because the two would otherwise have different copies.

**Test.** `TestCapacityAndConstraintsOfAllUsersSelectTheWorkerOfANewVolume`.
