# LOSS-53: a join under a removed worker's name started a second writer (open below level 5)

**Found by** a developer (a model), who reproduced the limit that [the fix of LOSS-47](loss-47-forced-removal-without-a-stop.md) had left.

**How it showed.** A worker lost its directory, was removed with `--force` and joined again. Its new agent was killed 2 s later, during the old task's grace
period. The replacement then wrote the shared mount beside the old container, until that agent ran again.

**Cause.** The join itself started the timed wait, which assumed that the new agent would stop the task.

**Fix,** from feature level 4. A join changes no fence. A manager reports `has_stopped` for the removed worker once the agent with its name runs containers,
has its engine, and has no process of a task that the state has deleted. `node rm` without `--force` of the new worker removes it, and starts the timed wait.

**Tests.** `TestFenceOfARejoinedWorkerEndsWhenItsNewAgentHasStoppedTheOldTasks` and `TestForcedRemovalOfADownWorkerStartsNoSecondWriter`. The latter and
`TestSharingAfterAForcedRemovalWaitsForTheStopTimeOfTheOldTask` expected a join to start the wait, and now confirm the stop first.

**Cost.** The replacement starts later by the time that the stop takes.

**Not fixed at level 4.** The name is all that identifies the machine. Another machine that joins under it has no old process, and so confirms the stop at once.
`TestAnotherMachineUnderTheNameOfARemovedWorkerConfirmsNoStop` is expected to fail.

**A failed attempt.** A manager accepted the confirmation only after the new agent had reported a process of a deleted task. That test passed, as did the other tests of a manager's fences.
But the same machine after a reboot, or after a stop that precedes the manager's scan, sends exactly the status of that test. Its replacement would wait until the operator removed the new worker too,
in the documented recovery of a lost directory, so the attempt was dropped. A fix needs an identity of the machine that outlasts a reboot and that directory, in the worker's record and in the fence.
`AgentDescription.instance_id` changes at each boot.

**A later find,** by an independent tester of the volumes (a model). After a forced removal of the new worker too, its confirmation left the first fence. A manager now remembers
which key followed which, until it restarts (`TestFenceEndsWhenTheRejoinedWorkerConfirmsTheStopAfterItsOwnRemoval`).

**Second fix,** from level 5. The key of the worker's [store](../volume-store.md) is that identity. A fence ends only when the removed worker confirms its stop with that key, or another worker states
the store, which an agent does only after the earlier writers have exited. `TestOnlyAWorkerWithTheStoreOfARemovedOneConfirmsItsStop`, `TestRemovedWorkerConfirmsItsStopOnlyWithItsStore` and
`TestNewWorkerStatesAStoreOnlyAfterTheExitOfItsEarlierWriters` show it.
