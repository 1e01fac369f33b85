# NET-92: the first tasks of a new worker started before it had a tunnel

Found by an independent tester of the workers' traffic (a model).

**Symptom.** On 7 of 8 new workers, the first connections of a global job failed with `no route to host`.

**Cause.** A worker states its tunnel key after its join, and gets tasks meanwhile. A new task waited only for a copy of its networks, and for at most 2.5 s.

**Fix.** `Prepare` returns only when the router has the worker's own route with its key, and a copy of each scope that the task uses. That wait has no timeout, and is logged after 3 s. The 2.5 s now bound only the wait for a newer copy. A stop-first update keeps the old task meanwhile, as during a pull.

The scheduler could instead skip a worker without a key. That needs a feature level, and would not cover a worker whose copy is older than its assignment.

**Test.** `TestTaskWaitsForItsTunnelItsNetworkAndTheGuests`.

**Cost.** A task starts late, and not without its network, while its worker gets no response to its polls. The first poll no longer overlaps the start of the container, but only its creation.
