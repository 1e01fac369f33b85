# TASK-24: A pinned task loses its reservation in the restart delay

Found by an independent tester of containers (a model). After one crash, a pending replica of another service took the memory, and the database stayed
down.

**Cause.** The exit freed the resources, and the slot can use no other worker.

**Fix,** from feature level 4. The slot keeps the CPU, memory and host ports of its last task until it has the next one, is finished or leaves the
worker.

**Test.** `TestPinnedSlotKeepsItsResourcesInTheRestartDelay`.

**Cost.** A slot in a crash loop keeps its resources.
