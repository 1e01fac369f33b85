# HALT-132: a worker's reservation differed after the load of a snapshot

**Found by** an independent tester of the state machine (a model), with the orchestrator's random histories (`TestRandomHistoriesKeepInvariantsAndConvergeWithVolumes`, seed 7645697), before feature
level 6 was released. It was not reproduced with real processes.

**How it showed.** A rollout released a held task on the target of a move, beside the standby task of the same slot. The worker then had 1,000 millicores reserved in the running state, and 900 in the state loaded
from its snapshot. The difference outlasted the standby task. A replica waited although it fitted, and a manager that had loaded a snapshot could have placed it and diverged.

**Cause.** A held task and its predecessor reserve their common demand once. `findInSlot` took a standby task for such a held task. The release of the other task therefore created a pair, but
`WriteTask` updates the common demand only when a task enters or leaves the assignment.

**Fix.** A standby task is never part of such a pair, and always reserves its whole demand. Only level 6 has standby tasks.

**Test.** `TestStandbyTaskSharesNoReservationWithATaskOfItsSlot`.
