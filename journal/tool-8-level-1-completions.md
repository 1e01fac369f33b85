# TOOL-8: the raise from level 1 marked completed replicas as failed (partly fixed)

Found by an independent tester of operations (a model). One replica of 20 had needed a retry. After the raise, 10 counted as failed, and ran again at
the next secret update.

**Cause.** Level 1 kept only 10 exit codes, and the migration assumed a failure for all other finished slots if the service had ever had one.

**Fix.** A raise from level 1 to level 4 uses the restart policy: under `on-failure`, a finished slot with attempts left has completed. Without
attempts left, or under another condition, the record does not tell, and the slot still counts as failed. The raises to levels 2 and 3 are replayed,
and cannot change, so `quorate feature-level` refuses them. The operation itself, from another client, still applies.

**Test.** `TestRaiseFromLevel1KeepsCompletedReplicasComplete`, `TestRaiseFromLevel1MustSkipTheLevelsThatLoseCompletions`.

**Cost.** None.
