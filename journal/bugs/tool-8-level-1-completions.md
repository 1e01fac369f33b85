# TOOL-8: the raise from level 1 marked completed replicas as failed (open below level 5)

Found by an independent tester of operations (a model). One replica of 20 had needed a retry. After the raise, 10 counted as failed, and ran again at
the next secret update.

**Cause.** Level 1 kept only 10 exit codes, and the migration assumed a failure for all other finished slots if the service had ever had one.

**Fix.** A raise from level 1 to level 4 uses the restart policy: under `on-failure`, a finished slot with attempts left has completed. Without
attempts left, or under another condition, the record does not tell, and the slot still counts as failed. The raises to levels 2 and 3 are replayed,
and cannot change, so `quorate feature-level` refuses them. The operation itself, from another client, still applies.

**The opposite error.** A tester (a model) asked what a later change of that policy does. At level 1, each new revision erases the service's last failure,
so after a higher `max-attempts`, 10 of 20 failed replicas counted as completed. Checking the policies of all kept revisions was tried, and changed nothing.
The record of such a slot equals that of one that completed at its last attempt. `TestRaiseFromLevel1KeepsTheFailuresBeforeAChangeOfPolicy` is expected to fail.

**Test.** `TestRaiseFromLevel1KeepsCompletedReplicasComplete`.

**Cost.** None.

**Release 0.5.0.** The Go client refuses the raises to levels 2 and 3 too, and any raise from level 1 while a service has over 10 finished replicas, unless the operator accepts
the loss (`TestRaisePlanListsWhatEarlierLevelsHaveNotKept`, `TestRaiseIsSentOnlyIfItConvertsNothingByAGuess`).
