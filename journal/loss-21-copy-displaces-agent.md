# LOSS-21: a copied directory displaced the real agent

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

**What remains:** A displaced agent gets no certificate that would let it stop its tasks. Serving it one is a change of the protocol, which was not attempted.
`TestAgentThatACopyHasDisplacedLeavesNoTaskRunning` is expected to fail.
