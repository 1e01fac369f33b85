# TASK-141: during a pause, `restore finish` advised to give up running workers

Found by an independent tester (a model) on containers.

**How it showed.** A backup from a pause of orchestration restores to a paused cluster. `restore finish` waited 30 s, said that the connected workers had not reported, and offered `--without`.
That would have treated their stores as absent.

**Cause.** A pause ignores the reports of volumes, and the command did not check for one.

**Fix.** The command is rejected at once during a pause, also with `--without`, and names `orchestration resume`.

**Test.** `TestRestoreCannotBeFinishedDuringAPause`.
