# TOOL-9: two restores of one backup used the same task IDs (open below level 5)

Found by an independent tester of operations (a model). A worker that moved from one restored cluster to the other reported the exit of an old task
under the ID of a new one, which then counted as complete.

**Cause.** A restore skipped a constant number of IDs.

**Fix.** From feature level 4, it skips a further number below 2^35 that the new cluster's ID determines. Two clusters that start a million tasks each
overlap with a probability of 1 in 17,000. A backup of an earlier level is restored at that level, whose replay cannot change, so it keeps the
constant.

**Test.** `TestTwoRestoresOfOneBackupUseOtherTaskIDs`.

**Cost.** None.

**Tried and undone.** The skip was made to depend on the level in the genesis, which is that of the restoring release. That separated the IDs at every level,
but the comparison with the previous release failed: managers of 0.3.0 accept such a genesis, and would compute other hashes when they replay their log after
the upgrade. A new genesis format would stop those managers, but also the workers of 0.3.0. `TestTwoRestoresOfOneLevel3BackupUseOtherTaskIDs` is expected to fail.

**Release 0.5.0.** Programs of 0.3.0 no longer run beside this release, which removes that objection. Its restore writes genesis format 3, raises every backup to level 4 at least,
and then skips IDs (`TestTwoRestoresOfOneOlderBackupUseOtherTaskIDs`). The expected failure remains for a genesis that an earlier release has written.
