# SEC-75: the status wait let a key exceed its quota without a bound

Found by an independent tester of rollouts and outages (a model), as a regression from the [status wait](../status-wait.md).

**How it showed.** After an outage, a key repeatedly scaled a service to 0 and created the next. It held 13 tasks of 100 MiB with a quota of 100 MiB.

**Cause.** The wait postpones scale-downs. Their tasks counted neither as replicas nor as stopping tasks.

**Fix.** At level 6, the tasks that an earlier scale-down or removal has yet to stop count as stopping tasks, with their reservations and their number. That also covers a pause, a backlog, and an earlier command of the same block.

**Test.** `TestQuotaCountsTheTasksOfAPostponedScaleDown` and `TestReplicaQuotaCountsTheTasksOfPostponedScaleDowns`.

**Cost.** A key at its quota cannot add tasks until the wait has ended and the removed tasks have exited. One command can still move replicas between services.
