# TASK-198: a restart window made a failing run endless

Found by an independent tester of the manual's claims (a model).

**How it showed.** A scheduled job with a window shorter than its four attempts restarted without end, so all later runs were skipped.

**Cause.** The window reset the count of attempts.

**Fix.** From level 6 the attempts of a scheduled job count for the whole run. A wait gives up on such a job only after it has seen more failures than the limit allows, which happens only below that level.

**Test.** `TestRestartWindowDoesNotProlongAScheduledRun` and `TestScheduledJobWithARestartWindowGetsAllItsAttempts`.

**Cost.** A long run cannot earn further attempts.
