# NET-114: the isolated bridge ignored the engine's --ip, --mtu and --bip

Found by an independent tester of the agent and the networks (a model).

**Symptom.** On a worker without service networks, a host port listened on all addresses despite `--ip 127.0.0.1`, and downloads hung despite `--mtu 1400`. With `--bip`, the bridge took 172.17.0.0/16, and the machine lost the site's hosts there.

**Cause.** The fix of SEC-70 moved the containers to a bridge of its own, and those settings apply only to the default bridge.

**Fix.** The driver copies the binding address, the MTU and the masquerading from the default bridge, and reuses only a bridge with the same values. Unless the engine has configured address pools, the subnet is a free /20 of 198.18.0.0/15, which is reserved for benchmarks.

**Tests.** `TestIsolatedBridgeFollowsTheEngineSettings`. `TestDockerContainerOnTheIsolatedBridgeUsesItsDNSServers` checks `dns` on that bridge with a real engine.

**Cost.** A site that routes 198.18.0.0/15 must set the engine's `default-address-pools`.
