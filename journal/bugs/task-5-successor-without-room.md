# TASK-5: an update stopped containers whose successors fit nowhere

Found by an independent tester of the orchestrator (a model). A global service that was updated to 64 CPUs had no container left. So had a service
with two replicas on a worker whose CPU another service reserved.

**Cause.** The check before a stop left out global services. For a worker with several replicas it assumed an empty worker, and ignored other
services, ports and problems.

**Fix.** From feature level 4, a ready container stops only if its worker takes the successor in place of that one container, or once another worker
has prepared the successor. The exception for replicas that make room together is gone: if several must stop for one successor, another of them has
none. No container stops before a pull any more. A waiting global slot wakes when its successor fits in place.

The new random histories of updates found a twin: a rollout stopped a container whose worker had lost a label, and which was waiting for
room. It now keeps moving as in a drain.

**Test.** `TestRandomUpdatesKeepContainersPortsSecretsAndCompletions`,
`TestUpdateStopsNoContainerWhoseSuccessorFitsNowhere` and `TestWaitingUpdateContinuesOnceTheSuccessorFitsInPlace`.

**Cost.** An update under which the workers hold fewer replicas than are running no longer trades replicas for progress. It fails at its progress
deadline and names the shortage. A scale-down lets it continue.
