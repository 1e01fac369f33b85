# SEC-70: a worker without service networks ran its tasks without isolation (partly fixed)

Found by a reader of the manual (a model).

**Symptom.** A worker that lacks the requirements of service networks ran its tasks without networks on the engine's default bridge. There they reached the tasks of other tenants, and every other container on that bridge.

**Cause.** The driver left the container's network to the engine if it had no router.

**Fix.** Such a container gets a bridge with `com.docker.network.bridge.enable_icc=false`. It keeps its access to the outside and its host ports. If the engine cannot create that bridge, the task fails with the engine's reason. The workers of an engine share the bridge, and it stays after a worker has left.

Refusing all tasks would exclude rootless engines and SELinux. A bridge for each task would exhaust the engine's default address pools at about 30 tasks.

**Test.** `TestDockerContainersOutsideTheRouterCannotReachEachOther`, with a real engine.

**Cost.** One more request to the engine for each such task. Running containers stay on the default bridge until they are replaced.

**What remains.** The engine enforces the option with its firewall rules, so one that runs with `--iptables=false` does not. The agent does not detect that. `scripts/reproduce SEC-70` runs `bridge-without-iptables-is-open.sh`, which is expected to fail.
