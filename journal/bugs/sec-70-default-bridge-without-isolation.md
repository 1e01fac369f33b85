# SEC-70: a worker without service networks ran its tasks without isolation (partly fixed)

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

**What remains.** An engine with live restore keeps the options of its default bridge if containers run during its restart. The agent then misses a change to `--iptables=false`, and new tasks reach each other once the engine's
earlier rules are deleted. An independent tester (a model) found that, and attempted no fix. `scripts/reproduce SEC-70` runs `bridge-after-live-restore-is-open.sh`, which is expected to fail.
