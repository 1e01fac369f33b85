# LOSS-67: one manager that omitted a start made a database restart empty

**Found by** an independent tester of the containers (a model), with a patched build for the one faulty manager.

**How it showed.** A database's first task started just as its worker lost the managers. The worker rebooted, and reported the task as started and exited with -1,
first to one honest manager and the faulty one. The replica moved to another worker, and lacked all 20 acknowledged records.

**Cause.** `confirmExit` compared only the exit code and the message. The exit was thus confirmed with one claim of a start, which `applyExit` took for a task
that never had a process, so it withdrew the volume claims.

**Fix.** From level 4, two claims of a negative exit code must also agree on `started`, unless the start is confirmed. Other exit codes imply a process.
A task that was told to stop still ends with any two claims: a faulty manager can leave its volume claims unconfirmed, but they are not withdrawn.

**Test.** `TestManagerThatOmitsAStartWithdrawsNoVolumeClaim` fails without the fix, and the tester's script passes with it.
`TestManagerThatForgesAStartKeepsNoVolumeClaim` checks the opposite fault.

**Cost.** If the first two managers disagree on the start, the restart waits for the report of a third.
