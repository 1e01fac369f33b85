# TASK-196: preemption failed a restored job for good

Found by an independent tester of known leads (a model).

**How it showed.** A `low` job that ran through a restore was preempted, and could not run again.

**Cause.** The choice of victims had its own copy of the rule, without restored jobs.

**Fix.** From level 6 it asks `Store.CanRunAgain`.

**Test.** `TestRestoredJobIsNoVictim`.

**Cost.** A service may wait for such a job to end.
