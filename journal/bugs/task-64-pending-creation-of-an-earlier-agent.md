# TASK-64: a pending request of an earlier agent fails a task

Found by a developer (a model), while repeating the script of TASK-50 on a loaded machine. 14 and 23 of 100 tasks failed in two runs.

**Trigger.** An agent is killed while the engine creates a container, and the next one lists the containers before the engine has finished.

**Effect.** The task fails with `The container name is already in use`, although it never ran.

**Cause.** The driver took each name conflict for a container of someone else.

**Fix.** It waits until that container exists. If it has the labels of the same worker and task, and has never been started, the driver removes it without force, and repeats its request.

**Test.** `TestDockerContainerOfAnEarlierAgentsPendingRequestIsReplaced` fails without the fix. Four runs of the script had no conflict, and in the two with less load, all 100 tasks were right.

**Second fix.** In the other two, with an overloaded disk and a crash every 5 s, 6 and 8 tasks failed with `the container was removed from the engine`. One agent had requested the
removal of such a container, and the next one still listed it. Now [the gate's record](../gate-as-init.md) shows that the command has not run, in any state of the container. Without a gate, the
listed state `created` does. The tests are `TestUnreleasedGateIsNoFailureForTheNextAgent` and `TestUnstartedContainerWhoseRemovalEndsDuringAdoptionIsNoFailure`.
