# CLIENT-73: the deploy of a global service during a pause exited with 0

Found by an independent tester of orchestration (a model), in release 0.5.0.

**Trigger.** A global service is created during `orchestration pause`.

**Effect.** The command exited with 0, and warned that no worker was eligible.

**Cause.** The service has no slot before its first scan, and the wait counted 0 of 0 as done.

**Fix.** The wait for a global service without slots reads whether orchestration is paused, and continues if it is.

**Test.** `TestCreationOfAGlobalServiceDoesNotSucceedDuringAPause`.

**Cost.** That wait needs a further read.
