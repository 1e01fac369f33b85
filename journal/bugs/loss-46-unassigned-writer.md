# LOSS-46: after a restore or a new join, a renamed service wrote its volume beside its old container

**Found by:** an independent tester of volumes (a model).

**How it showed:** A service was renamed after the backup. After the restore, the containers of both names wrote one local volume for 14 s.

**Cause:** The managers did not know the old container, and the agent ordered tasks only by service and slot.

**Fix:** A task does not start while an adopted task that no assignment of this agent has contained writes one of its volumes or host paths.

**Test:** `TestStartWaitsForAnUnassignedWriterOfItsVolume` and `TestDockerAdoptedTaskHasItsWritableSources`.

**Cost:** After a restart of the agent, a task can wait for the stop of another with which it may share the volume.
