# TASK-188: a job that began as a server ran twice

Found by an independent tester of known leads (a model).

**How it showed.** A deploy changed only the mode of a running service. Its container exited with 0 while the agent was down, the engine restarted, and the job ran again.

**Cause.** Whether a container has the init that records its exit is fixed at its start.

**Fix.** From level 6 the deploy is rejected while containers of the same task spec are assigned. To replace them instead would interrupt work that the deploy did not ask to stop. A server whose restart condition changes from `any` keeps its containers, as before.

**Test.** `TestRunningContainerOfAServerDoesNotBecomeAJob`.

**Cost.** Such a deploy needs a scale to 0 or a changed task.
