# TASK-195: a rollback returned to a job's revision whose only run had failed

Found by an independent tester of known leads (a model).

**How it showed.** A revision that failed after 12 s was shown as succeeded, and `service rollback` selected it.

**Cause.** The rule for servers applied: a task that has been ready for 10 s proves its revision.

**Fix.** From level 6 only the completion of all replicas does. A run that outlasts its revision gives it its outcome at its end. Outcomes that level 5 has recorded stay.

**Test.** `TestOnlyACompletionProvesTheRevisionOfAJob`.

**Cost.** None.
