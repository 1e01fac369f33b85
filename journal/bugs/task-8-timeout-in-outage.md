# TASK-8: An outage ends the wait for a stopping task

Found by an independent tester of earlier leads (a model). After an outage of the managers, both tasks of a stop-first replica ran.

**Cause.** The timeout used cluster time, which jumps after an outage, although a worker without a lease stops nothing.

**Fix,** from feature level 4. The timeouts of stopping and unready tasks use the orchestration clock.

**Test.** `TestOutageOfTheManagersDoesNotEndTheWaitForAStop`.

**Cost.** One more field in the record of such a task.
