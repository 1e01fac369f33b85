# NET-39: names resolve differently than in Docker, and the engine shows no traffic (partly fixed)

Found by an independent tester (a model).

**Symptom.** `SERVICE.NETWORK` did not resolve, nor did a name whose server sends over 512 bytes to a query without EDNS.

**Cause.** The first form was not implemented. The resolver read only as many bytes as the query allowed.

**Fix.** Each name also resolves with one of the client's networks as its suffix. Upstream responses of any size are passed on without truncation, since such a
server may have no TCP. An agent used to adopt the running resolver of an earlier release until the next reboot. It now replaces it, and copies its sockets with
`pidfd_getfd`, so that no query finds the port closed.

**Tests.** `TestResponseDependsOnTheClient`, `TestResponseAboveTheQuerysLimitIsForwarded` and `TestUpgradedWorkersKeepTheirContainersRunningAndReachable`.

**Traffic.** `docker stats` still shows no traffic. The worker's metrics `quorate_task_network_{receive,transmit}_bytes_total` have the right figures, from the router's end of each
veth pair (`TestTrafficEqualsTheCountersOfTheTasksInterface`, `TestEachTaskOfASlotHasItsOwnSeries`). They have the label `task` too, because a slot can have two tasks on a worker.

**Why the engine cannot show it.** In moby 21e3f5ed3f, `GetContainerStats` (`daemon/stats.go`) omits the networks of a container with `NetworkDisabled`. Otherwise it calls
`Sandbox.Statistics` (`daemon/libnetwork/sandbox_linux.go`), which reads the links named in the engine's own list of the interfaces that it has moved into the sandbox. It never lists the
namespace, and no API adds to that list except the attachment to one of the engine's networks. `--network container:ID` uses the other container's list. So the engine would have to attach each task:

| attachment | why not |
| --- | --- |
| A user-defined network, also of a plugin that hands over our veth | The engine then installs its own DNS server at 127.0.0.11, our resolver's address, with iptables rules in the task. That took 110 ms in [service-data-path](../service-data-path.md). With a plugin, the engine also waits for a stopped agent when a container exits. |
| The default bridge, whose `eth0` we then replace | This should work, because the lookup is by name. But each task would need the bridge that [task-network](../task-network.md) removed, where a start took 670 instead of 223 ms, and `docker inspect` would show an address that the task does not have. |
| The same, connected after the start | The engine's sandbox must exist from the start, which took 312 instead of 179 ms in service-data-path. The attachment would then add an interface and a default route to a running task. |

None was built. The limit is thus a consequence of the design, and not an impossibility: the second row would trade a missing figure for a wrong address and slower starts.

**Test of the remainder.** `scripts/reproduce NET-39` runs `engine-shows-no-traffic.sh`, which is expected to fail.
