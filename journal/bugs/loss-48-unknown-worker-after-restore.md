# LOSS-48: a worker that joined after the backup remained a second writer

**Found by** an independent tester of volumes (a model), in 2 of 2 runs.

**How it showed.** A drain moved a shared volume's writer to a worker that had joined after the backup. After the restore, that worker followed the
succession and kept its container. The restored cluster started a second writer after its 5 minutes of grace.

**Cause.** The restored cluster has no assignment for that key, and an agent stopped tasks only for an assignment.

**Fix.** If three managers, whose keys the agent has verified, refuse its key as unknown for 10 s, it stops the tasks that write a shared volume. A manager
sends that refusal only when it has caught up. Letting refused keys extend the grace period was rejected, because anyone can connect with a new key.

**Tests.** `TestWorkerThatThreeManagersDoNotKnowStopsItsSharedWriters` and `TestDockerAdoptedTaskKnowsWhetherItWritesASharedVolume`.

**Cost.** One field in a container's record. A container of 0.3.0 lacks it, and is stopped if it has any writable mount.

**Limits.** The worker has to be moved within the grace period, like every other. An agent of 0.3.0 needs its new token in that time.
