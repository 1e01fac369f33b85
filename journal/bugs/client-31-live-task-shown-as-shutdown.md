# CLIENT-31: `service ps` showed a live task as `shutdown`

Found by an independent tester of clients' request histories (a model). A service was removed and created again within its task's grace period.

**Cause.** The history matches by name, and knows only that the task was told to stop. The list of current tasks, which corrects that, held only those of
the new service.

**Fix.** The command reads the states of such tasks from the task lists of their workers.

**Test.** `TestTaskOfARemovedServiceShowsAsStoppingAfterItsNameIsReused`.

**Cost.** One more read for each such worker.

**A second case.** An independent tester of the clients (a model) scaled the service to 0 before its removal. The first fix had selected only tasks whose
end reason was the removal. Now every stopped task from before the service's creation is checked, and so is each in `task history`.
The test is `TestTaskThatStoppedBeforeTheRemovalOfItsServiceShowsAsStopping`.
