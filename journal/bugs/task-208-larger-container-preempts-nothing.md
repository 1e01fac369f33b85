# TASK-208: an update that enlarges a container preempts nothing (open)

Found by an independent tester of orchestration (a model), in release 0.5.0. No fix was attempted.

**How it shows.** On a worker with 8 CPUs, a `high` container with 4 CPUs is updated to 6 beside a `low` one with 4. The update stays pending, and both tasks keep running. Removed and created with 6 CPUs, the service preempts.

**Cause.** `measureDeficit` counts the slot's own predecessor as reserved, and the hold keeps that predecessor until its successor has a worker. By reading, memory, GPUs and global services are affected too.

**Test.** `TestUpdateThatEnlargesAContainerPreempts` is expected to fail.
