# LOSS-21: a copied directory displaced the real agent (open below level 5)

**Found by:** an independent tester of earlier leads (a model).

**How it showed:** Copies that started while all managers were down took the keys of 5 to 8 of 8 workers. The originals exited, and their tasks ran on
beside the replacements.

**Cause:** A manager keeps the binding of a key in memory, and after a restart accepts the first agent.

**Fix:** The data directory records its path, host name and machine ID. An agent for which they have changed, and that has no running task, lets each
manager be reachable for 3 s before it identifies itself. The original redials within 1 s. This needs no change of the managers, and does not delay a
reboot.

**Test:** `TestCopyLetsTheOriginalReachRestartedManagersFirst`.

**Cost and limits:** The first start after a move or a change of the host name takes 3 s longer. A copy still wins while the original is cut off,
since that looks like a move, and the race remains for a copy on a machine with the same name and ID.

**Second fix:** If the copy wins, the original no longer leaves its replaced tasks running. A manager that is current sends the certified assignment with its refusal,
at up to 64 KiB/s for a key. Before it exits, the agent verifies those of three managers, and stops the tasks that the newest omits. Stopping all tasks would act
without a certificate, and a copy on the same machine would stop the original's containers. `TestDisplacedAgentStopsOnlyTheTasksThatACurrentCertificateOmits` shows it.

**Third fix:** An agent that reached only two managers exited, and its tasks ran on for good. While it has running tasks, it now keeps dialing until three managers have sent
their assignment, or all four refuse it (`TestDisplacedAgentWaitsForAThirdManagerBeforeItExits`). The final stops also ignored the stop delay, and waited without a limit. They now follow the
delay, and the wait ends 5 minutes after the grace period (`TestFinalStopsFollowTheStopDelay`, `TestFinalStopsTimeOutAfterTheGracePeriod`).

**Fourth fix,** from level 5: Volumes are in a [store](../volume-store.md) outside the data directory. An agent without it starts no task with a local volume, and the managers accept no exit of a task with volumes
from it. A copy of the directory therefore causes no second writer (`TestAgentWithoutTheStoreConfirmsNoExit`). A clone of the whole machine has the store's key too, and nothing that it can sign differs.

**Fifth fix,** from level 5, after a reviewer (a model) noted that the exit was a choice: A displaced agent with running tasks keeps asking for the assignment, and stops each task that it omits
(`TestDisplacedAgentStopsEachTaskWhenALaterAssignmentOmitsIt`). Dialing as before would give it the key whenever the other agent pauses, and it may be the outdated clone. It therefore states
`is_displaced`, for which managers always refuse it (`TestDisplacedAgentIsRefusedEvenIfTheKeyIsUnused`).

**What remains:** The managers cannot tell a copy from a move, and a worker stops nothing without a certificate. The original's tasks thus run beside their replacements until 15 s
after it reaches three managers again, and a task that both machines run stays until it is replaced. Below level 5, the agent exits, and a task that is still assigned runs on.
`TestAgentThatACopyHasDisplacedLeavesNoTaskRunning` is expected to fail for that.

**Independent check.** A second reader (a model) agrees that a clone of the whole machine is an inherent limit, which [Volumes](../../docs/volumes.md#limits) states: it sends the same bytes as the original after a move.
So is the time until the original has a certificate.
