# TOOL-25: at level 2, one rejected command kept a manager from returning to 0.3.0

Found by an independent tester of the fixes (a model).

**How it showed.** All four managers had been upgraded from 0.3.0 at level 2, and a command above 2 KiB used messages of level 3. A manager that then
returned to 0.3.0 exited with "this build replays the log differently".

**Cause.** Once no manager reported an earlier release, commands got the charge of 0.2.0: see [HALT-18](halt-18-charge-of-later-fields.md).

**Fix.** The state of level 2 can have no new field, but every release stores the sequence number of each manager's last report, which only has to rise.
This release makes it odd while the charge is that of 0.3.0. If the reported levels do not decide, two odd numbers do, so one faulty manager cannot.

**Test.** `TestPreviousReleaseReplaysALevel2BlockOfFourUpgradedManagers`, for both releases and each step of the upgrade.

**Cost.** None. A replacement clears the reports, so a block before the first two reports of the new epoch still has the charge of 0.2.0.
