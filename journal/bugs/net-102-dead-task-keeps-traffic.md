# NET-102: a task that exited while its agent was stopped kept its traffic

Found by an independent tester of the workers' traffic (a model).

**Symptom.** Without a quorum, half of the requests to a service with two replicas were refused for as long as the agent stayed down.

**Cause.** The resolver responded to probes with the list of tasks that the agent had last written.

**Fix.** The agent also writes the process ID of each task. The resolver checks them at most every 200 ms while it is probed, and omits the tasks whose process is gone. The task's link would not tell, because it lasts as long as the task's closed sockets.

**Test.** `TestResponseToAProbeOmitsATaskWhoseProcessHasExited`.

**Cost.** Up to five system calls a second for each task of a worker that is probed. The senders on the stopped agent's own worker still use the dead task.
