# SEC-70: a worker without service networks ran its tasks without isolation

Found by a reader of the manual (a model).

**Symptom.** A worker that lacks the requirements of service networks ran its tasks without networks on the engine's default bridge. There they reached the tasks of other tenants, and every other container on that bridge.

**Cause.** The driver left the container's network to the engine if it had no router.

**Fix.** Such a container gets a bridge with `com.docker.network.bridge.enable_icc=false`. It keeps its access to the outside and its host ports. If the engine cannot create that bridge, the task fails with the engine's reason. The workers of an engine share the bridge, and it stays after a worker has left.

Refusing all tasks would exclude rootless engines and SELinux. A bridge for each task would exhaust the engine's default address pools at about 30 tasks.

**Second fix, for an engine with `--iptables=false`.** Such an engine accepts the option and does not enforce it. Its API does not state that setting, but the setting turns off the masquerading of the default bridge. Unless that bridge
masquerades, the agent isolates each container behind its gate: it marks the container's port of the bridge as isolated, and adds a routing rule that prohibits forwarding from the bridge to its own subnet. If it cannot, the task fails
before its command runs, and the error names the remedy.

A bridge for each task would not help there, because the machine forwards between bridges.

**Tests.** `TestDockerContainersOutsideTheRouterCannotReachEachOther` and `TestTasksOnTheIsolatedBridgeOfAnEngineWithoutAFirewallCannotReachEachOther`, with real engines.

**Cost.** One more request to the engine for each such task. Running containers stay as they are until they are replaced. An engine with `--ip-masq=false` or `--bridge=none` counts as one without a firewall, so an agent
without service networks runs no task on it unless it has the network capabilities of the packaged unit. The rule outlasts its bridge until the next boot.

**Third fix, for live restore.** Such an engine keeps the options of its default bridge if containers run during its restart, so the agent missed a change to `--iptables=false`. An independent tester (a model) found that.
The agent no longer asks whether its own isolation is needed: it isolates every container that it can. That also protects running tasks from a later change of the engine. It marks all ports of the bridge,
so that it need not see the container's process.

Only an agent that cannot do so needs evidence of the firewall. With live restore, the default bridge counts only if it is newer than the engine's process. Otherwise the agent reads that process's arguments and configuration file.
Refusing all tasks beside an older bridge would have been simpler, but would end the use of live restore on such workers.

`TestTasksCannotReachEachOtherAfterALiveRestoreWithoutAFirewall` and `TestAgentThatCannotIsolateRunsTasksAfterALiveRestoreOnlyWithAFirewall` use real engines, and fail without this fix. They replace the tester's script.
`TestFirewallOfARestoredEngineFollowsItsSettings` checks the sources of the setting.

Every worker without service networks now gets the routing rule. An agent that cannot isolate sends two more requests for each task, and one that can lists the machine's links. With live restore, the former runs no new task if it does not see the engine's process, or if the engine
has restored containers and its configuration file has changed since or is unreadable.

An independent tester of this fix (a model) found that such an agent refused all tasks after a mere reload of the engine. The start time of the process was up to 1 s late, so a new bridge counted as older. It now comes from
the kernel's boot clock (`TestStartTimeOfAProcessIsWithinOneTick`). The agent also remembers a firewall for as long as the engine's process lasts (`TestFirewallOfAnEngineInstanceIsCheckedOnce`).
