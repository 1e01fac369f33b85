# TASK-208: an update that enlarges a container preempts nothing

Found by an independent tester of orchestration (a model), in release 0.5.0.

**How it shows.** On a worker with 8 CPUs, a `high` container with 4 CPUs is updated to 6 beside a `low` one with 4. The update stays pending, and both tasks keep running. Removed and created with 6 CPUs, the service preempts.

**Cause.** `measureDeficit` counts the slot's own predecessor as reserved, and the hold keeps that predecessor until its successor has a worker. Memory, GPUs, global services and services with volumes are affected too.

**Fix.** At level 6, the search plans the predecessor's worker without that task, and claims only the difference. That plan competes with those of the other workers, so `low` victims elsewhere still precede `normal` ones there.
The claim names its slot, and the turn that completes it places that slot first. A claim whose predecessor has ended is not futile.

**Tests.** `TestUpdateThatEnlargesAContainerPreempts`, `TestEnlargedContainersOfEveryKindPreemptOnlyTheDifference`, `TestEachEnlargedContainerOfABatchPreemptsOnItsOwnWorker` and `TestExitOfThePredecessorDuringAClaimDoesNotSuspendPreemption`.

**Cost.** The search reads the tasks of a worker once more if one of them is the predecessor of a vacant slot.
