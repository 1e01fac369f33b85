# NET-91: a task that crashed early in an outage restarted without its networks

Found by an independent tester of the workers' traffic (a model).

**Symptom.** A task with offline restarts crashed within the last 6 s of its worker's lease. Its next run resolved no name, reached no peer, and had no Swarm view. After a restart of the agent, it reached the outside from an internal network.

**Cause.** The exit removed the task from the router, and the poller dropped the copies that no task used while the lease lasted. For an adopted task without a copy, the router assumed that the network was not internal.

**Fix.** The router keeps the selections, the requested names and the Swarm view of an exited task until the agent says that it cannot run again. The agent decides, and not the driver, because the driver forgets a task between two runs. No task has external access without a copy that allows it.

**Tests.** `TestExitedTaskKeepsItsNetworksAndItsSwarmViewUntilItIsReleased`, `TestDataPathRetainsAnExitedTaskOnlyWhileItCanRestart` and `TestAdoptedTaskWithoutACopyOfItsNetworkHasNoExternalAccess`.

**Cost.** If both copies of `endpoints.json` are deleted, the tasks with networks lose their external access until a manager responds, as they lose their names.
