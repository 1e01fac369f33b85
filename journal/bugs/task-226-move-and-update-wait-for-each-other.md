# TASK-226: an update without room and the move that it advised waited for each other

**Found by** an independent tester of volumes and moves (a model), before feature level 6 was released.

**How it showed.** An update raised a database's reservation above its worker's room, and advised `volume move`. The move waited for the update, and exited with 6. The replica kept running.

**Cause.** A move waited for every running rollout that had yet to finish one of its replicas.

**Fix.** Once the passes have converged, the move returns a slot whose successor has no worker to the revision that runs, and moves that. The rollout
[waits for the restart](task-225-update-during-stop-of-move.md), and then continues on the target.

**Rejected.** The first fix also stopped waiting for the slots that any running rollout had not taken yet. In the volume oracle's seed 304594, that rollout then replaced a moved task before it had started.

**Cost.** The target needs the old image too. While such a move waits for its target, the rollout takes the slot again after each check, which renews its progress deadline.

**Test.** `TestMoveLetsAnUpdateThatLacksRoomContinueOnItsTarget`.
