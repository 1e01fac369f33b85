# TOOL-25: at level 2, one rejected command keeps a manager from returning to 0.3.0 (open)

Found by an independent tester of the fixes (a model).

**Trigger.** All four managers have been upgraded from 0.3.0 at level 2. A command above 2 KiB then uses messages of level 3, and a manager returns to 0.3.0.

**Effect.** Release 0.3.0 exits with "this build replays the log differently", and changes nothing.

**Cause.** Once no manager reports an earlier release, commands get the charge of 0.2.0: see [HALT-18](halt-18-charge-of-later-fields.md).

**Why it stays.** The state of level 2 cannot record from which release the upgrade began, and the other default would break the return to 0.2.0. Leaving such
a command out of blocks would stall its session without a rejection.

**Expected failure.** `TestThirdReleaseReplaysALevel2BlockOfFourUpgradedManagers`.
