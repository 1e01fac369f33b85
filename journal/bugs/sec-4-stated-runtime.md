# SEC-4: one worker key turned every update of a stand-in fleet into containers

Found by an independent tester of the guards (a model). An enrolled worker stated the container runtime. Each later update moved its service onto that
worker or stalled, and could not be rolled back.

**Cause.** A worker's condition changed its runtime without an administrator, and the first container worker changes what every deploy selects.

**Fix.** From feature level 4, a worker among stand-in workers becomes the first container worker only with the label `quorate.runtime=container`,
which takes an administrator. Until then it gets no task, and `node ls` names the command. Taking a drain for approval was rejected, because an
operator also drains a worker that looks suspicious. A join token can still enrol a container worker.

**Test.** `TestFirstContainerWorkerAmongSimulatedTasksNeedsApproval`.

**Cost.** One more command when an enrolled fleet changes from stand-ins to containers.
