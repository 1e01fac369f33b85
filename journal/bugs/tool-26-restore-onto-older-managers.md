# TOOL-26: two releases computed different first states in a restore

Found by an independent tester of upgrades (a model).

**Trigger.** This release's `backup restore` defines a cluster from a backup of level 3 with volumes, and a new manager has release 0.3.0.

**Effect.** With two managers of each release, none became ready. With four of 0.3.0, the restore succeeded at level 3. After their upgrade, a manager with an empty data directory diverged at
height 1, and three such managers did not recover.

**Cause.** The fix of [LOSS-18](loss-18-restore-of-older-backup.md) raises the level if the genesis has level 4. Release 0.3.0 ignores that field in a restore, so it accepted the genesis and kept level 3.

**Fix.** `backup restore` reads the backup's state. If the restore raises the level, the genesis gets the format version 2, which `manager init` of 0.3.0 refuses. Other restores keep version 1,
because earlier workers must still be able to move. The way back to 0.3.0 is a restore with that release's command line. The command and docs/internals/feature-levels.md now say so.

**Test.** `TestOnlyARestoreThatRaisesTheLevelHasANewGenesisVersion`.

**Cost.** Workers and clients of 0.3.0 refuse such a genesis too, and must be upgraded first. `backup restore` holds the backup's state in memory, unless the cluster was created at level 4.
