# HALT-121: a faulty manager kept a worker with one broken link from acting

Found by an independent tester of the core (a model), in release 0.5.0.

**Trigger.** A worker cannot reach one manager, and a faulty one confirms its heartbeats with a change counter that is too high.

**Effect.** The worker started and stopped nothing, stayed `ready`, and got new tasks.

**Cause.** Three managers confirmed its lease, so it asked for no forwarder, although only two confirmed its assignment.

**Fix.** It asks whenever the guard authorizes no action, whatever the reason.

**Test.** `TestWorkerWhoseAssignmentIsNotConfirmedAsksForAForwarder`.
