# TASK-224: a removed service kept its standby task until its move ended

**Found by** the orchestrator's random histories (seed 77168), before feature level 6 was released.

**How it showed.** A service was removed after a move had stopped its tasks. Its standby task kept its resources on the target, and the service was not deleted. With the source down, that had no time limit.

**Cause.** A move adapts its standby tasks only before the stop and at its end.

**Fix.** The removal of a service stops its standby tasks. The move continues, because the volume outlasts the service.

**Test.** `TestRemovedServiceDoesNotWaitForAMoveInAnyPhase`.
