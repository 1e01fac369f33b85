# CLIENT-22: `service rm` waited for whichever service had the name

Found by an independent tester of the core (a model). If a service was created while `service rm` waited for one of the same name, the removal exited with
0 while the old task ran, or with 6 after it had stopped.

**Cause.** `ObserveRemoval` watched tasks by the service's name, and the query prefers the live service.

**Fix.** From feature level 4, the result lists the IDs of the removed services, and the wait selects tasks by that ID. `stack rm` and `stack deploy
--prune` use the same wait.

**Test.** `TestTasksOfARemovedServiceAreSelectedByID`.
