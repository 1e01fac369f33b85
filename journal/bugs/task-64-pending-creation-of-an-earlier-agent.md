# TASK-64: a pending request of an earlier agent fails a task (partly fixed)

Found by a developer (a model), while repeating the script of TASK-50 on a loaded machine. 14 and 23 of 100 tasks failed in two runs.

**Trigger.** An agent is killed while the engine creates a container, and the next one lists the containers before the engine has finished.

**Effect.** The task fails with `The container name is already in use`, although it never ran.

**Cause.** The driver took each name conflict for a container of someone else.

**Fix.** It waits until that container exists. If it has the labels of the same worker and task, and has never been started, the driver removes it without force, and repeats its request.

**Test.** `TestDockerContainerOfAnEarlierAgentsPendingRequestIsReplaced` fails without the fix. Four runs of the script had no conflict, and in the two with less load, all 100 tasks were right.

**What remains.** In the other two, with an overloaded disk and a crash every 5 s, tasks stayed `assigned` for a minute or more, and 6 and 8 failed with `the container was removed from the engine`.
The probable cause is that one agent requests the removal of such a container, whose gate is gone, and the next one still lists it. Without a gate, nothing shows that its command has not run.
`TestUnstartedContainerWhoseRemovalEndsDuringAdoptionIsNoFailure` is expected to fail.
