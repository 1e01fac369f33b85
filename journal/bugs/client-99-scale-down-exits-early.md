# CLIENT-99: `service scale web=0` exited with 0 while an unready task still ran

Found by an independent tester of rollouts and outages (a model), as a regression from the [status wait](../status-wait.md).

**How it showed.** The command printed "0/0 running", and the process got its stop signal 10 s later.

**Cause.** The CLI counted ready and stopping tasks. An unready task whose removal is postponed is neither.

**Fix.** From level 6, `ServiceInfo.excess_replicas` counts the slots that a scale-down has yet to remove. The waits for services and jobs last until it is 0. The count of starting tasks could not serve, because it includes the second tasks of a stalled update.

**Test.** `TestScaleDownWaitsForTheRemovalOfUnreadyReplicas` and `TestServiceShowsTheStatusWaitAndItsPostponedScaleDown`.

**Cost.** One more field in the description of a service.
