# The worker owns its tasks' network

The mechanism is in [docs/internals/data-path.md](../docs/internals/data-path.md). It replaces the bridge of
[service-data-path](service-data-path.md), which commit 4e8f58e still has.

## Problem

Reviews reproduced about 30 faults, and most had one cause: tasks shared the engine's bridge, DNS server and firewall chains. One tenant's
`hostname: db` shadowed another's service. `nft flush ruleset` removed all isolation for good. Any host could inject VXLAN. Docker 28.2 cut
upgraded workers off. At 30,000 ingress targets, each change cost 2.2 s of CPU, and each connection 3.5 ms. The bridge was also most of a start.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where the rules live | A namespace of the worker, whose routes need a mark that only permitting rules set | The host: a reload flushes it. Drop rules: deleting one opens a path. A `blackhole` rule, as in the prototype: it is one more object whose removal opens paths, so the main table is empty instead. |
| Holding back the command | A gate of about 40 instructions, which the agent copies out of its own text into an ELF file | The agent's executable: the prototype's Go runtime crashed with a PID limit of 3 or `GOMEMLIMIT=1G`, and `go build` links it dynamically. The linker flag `-E` cannot be part of a plain build. |
| Finding the namespace | `/proc/PID/ns/net`, with `CAP_SYS_PTRACE` | `SIOCGSKNS` on the gate's socket serves only the start. One way now serves the start, a repair and the upgrade. |
| The resolver's address | 127.0.0.11, by a /32 in the task's local table that leads to the router | The gateway's address breaks `resolver 127.0.0.11` in nginx. NAT in each task would need an `nft` run for each start. |
| Balancing | Fixed rules: a verdict map leads to one of 64 chains, which draws an index into a map of targets | A chain for each service makes every `nft` run read thousands of chains. 64 buckets are uneven by up to 2:1. |
| The resolver's records | 1,024 files, of which a change or a query touches one | One file costs its size for each change. A file for each name takes a page of memory. |
| Detecting failures | A UDP probe whose response lists the peer's tasks | ICMP finds dead machines and no dead tasks. Probing every peer with an endpoint would be 2,000 sessions, so beyond 64 only those with recent connections are probed. |
| A restarted tunnel | The sender resets its session after 3, 6 and 12 missed probes | WireGuard alone takes 15 s. |
| Keys in an upgraded cluster | The state switches to WireGuard for good once every container worker has a key | "VXLAN for a peer without a key" would open the unauthenticated path whenever a worker joins. |
| `internal` | A network is internal while any service says so, and a new task has no egress until that is known | Copying the flag at a deploy could never be undone, since each service would inherit it from the next. |
| The default range | 10.64.0.0/10, of which only the subnets in use are withheld from the outside | Programs that test for RFC 1918 refuse 100.64.0.0/10. An upgraded cluster does not move by itself, because only its administrator knows what the range would hide. |
| Upgrading | Replace `eth0` in each running container, by the code that repairs a deleted veth pair | Keeping the bridge beside the router would keep both its code and its faults. |
| Workers' host names | Each is resolved once, and again while its worker is unreachable | Every 30 s was 133,000 queries a second at 2,000 workers. |

## Results

The figures of starts and of traffic are in [the Docker driver](../docs/internals/docker-driver.md#start-time) and
[Data path](../docs/internals/data-path.md#performance). Each part's own effect:

| Change | Effect |
| --- | --- |
| The gate in place of the bridge | The prototype's create-to-connection time fell from 670 to 223 ms on Docker 20.10, and from 340 to 251 ms on Docker 29. |
| The router, with VXLAN as before | No measurable cost: 7.5 against 7.1 Gbit/s, and 580 against 578 µs for a connection. |
| wireguard-go in place of VXLAN | 59% less throughput, and 0.6 ms more for each round trip. |
| Fixed rules | 18 ms of CPU for a change at 30,000 endpoints, instead of 2.2 s. |
| Probes | Requests to a machine that was cut off failed for 1.2 and 1.5 s in two runs, instead of 10.6 s. Those to a killed task failed for 0.2 s. |

The removal test takes away 141 objects in turn. No forbidden datagram arrived, and the slowest repair took 1.3 s on Docker 20.10 and 1.0 s on
Docker 29. That engine was built from moby's commit 21e3f5ed3f, and ran with `--feature time-namespaces=false`, which runc 1.1 needs.

On three machines at MTU 1,500, two with Docker 20.10 and one with Docker 29, a stack of Debian's nginx, PostgreSQL, Redis and three
Alertmanagers served 1,393 requests without a failure through start-first updates of three services and a drain. The Alertmanagers found each
other through `peers.NAME`.

## Wrong guesses

- The first marker of an internal network was a leaf under the service's ID. The previous data path took it for that service without endpoints, and
  refused its connections. The key now decodes to ID 0.
- Docker 20.10 mounts `/etc/hostname` into a container without a network, and Docker 29 does not.
- The removal test failed twice by its own fault: each agent numbers the networks anew, and a helper exits only some time after its log is
  removed. It now ignores the numbers, and waits for that exit.
- The kernel does not restore a link's prefix route after `ip route flush`.
- Swarm's virtual addresses need IPVS, which the test kernel lacks, so the benchmark gives it DNS round-robin.

## The kernel's WireGuard and firewalld

The test kernel has no WireGuard, so both ran in two QEMU guests under software emulation: Debian 12 (Linux 6.1, Docker 20.10, firewalld 1.3) and
Debian 13 (Linux 6.12, Docker 26, firewalld 2.3), with the packaged unit, cgroup v2 and AppArmor. A third worker used wireguard-go. Transfers of 2 MB
passed between every pair and through every published port, also after a reboot. With the first guest and the third worker, they passed during an
upgrade from 0.2.0, and after restarts of `nftables`, `firewalld` and `docker`. In the second guest, the tests of removals (143 objects), dead machines,
fragments and leftovers passed. Emulation says nothing about speed.

| Fault | Cause | Fix |
| --- | --- | --- |
| Under firewalld, tasks reached nothing outside, and the worker showed `ready`. | The host translated the destination of the uplink's test packet, and firewalld forwards every such flow. | The host routes that packet like a task's, and the router translates it. |
| The guide's `firewall-cmd` had no effect. | It changed only the permanent configuration. | It reloads, and opens the tunnel's port. Two workers that probe each other had passed the closed port by accident. |
| From reading: a removed key, port or peer of the device was not written again. | The agent compared the peers with its own copy. | It reads the device. Every second, that took an idle router with 2,000 peers from 51 to 117 ms of CPU time a second, so the interval grows with the peers (48 and 52 ms). |

## A repair at 30,000 endpoints

The 3.9 s that were taken for a repair were the agent's first write, which also plans 98,000 elements and writes the resolver's records. The benchmark
now times the repairs themselves. These are alternated runs on an idle machine with 4 cores, and a repair starts up to 0.4 s after the removal.

| | Repair of the table, ms | First write, ms |
| --- | --- | --- |
| Before | 1,721, 1,712, 1,511 | 2,682, 3,899, 2,509 |
| The three large sets have a size, and each command is built in one buffer | 1,025, 1,213, 1,014 | 2,720, 2,386, 2,542 |

Later runs of the second took 1,447, 1,226 and 1,061 ms. The size by itself takes the kernel's time in `nft -f` from 0.8 to 0.4 s: without it, the kernel
resizes a hash table while it fills it. What remains is mostly the parser of `nft`. Sending the elements through netlink would avoid that, but would put
rules and elements into separate transactions, and the replacement of a working table must be atomic. It was not built.

The stored copy of the directory was written whole for each change: 45 ms and 1.5 MB at that size, up to twice a second. A change now appends the proof
that the worker received, and the file is replaced when it has doubled, or after 128 records.

## Sixty replicas on Docker 29

On 4 cores, Quorate needs 0.53 to 0.70 of Swarm's time, against a goal of 0.5. The machine is then over 90% busy. In a profile, runc, its shim, containerd
and dockerd had 72% of the samples, the four managers 13%, the agent 5%, the resolver 2% and `nft` 1%. The engine alone, starting 56 containers without a
network, took 0.36, 0.61 and 0.46 of Swarm's time. These variants ran in a random order within each of five rounds:

| Variant | ms | Median |
| --- | --- | ---: |
| The engine alone | 4,068, 4,166, 3,161, 4,427, 5,311 | 4,166 |
| Unchanged: 8 creations and 16 starts at a time | 5,288, 4,614, 4,674, 5,225, 6,444 | 5,225 |
| Concurrent tasks share one inspection of their image | 5,306, 5,270, 4,517, 5,189, 5,028 | 5,189 |
| 3 creations and 6 starts | 5,985, 5,181, 5,527, 5,802, 6,886 | 5,802 |
| 24 creations and 56 starts | 5,524, 5,572, 6,018, 5,919, 6,431 | 5,919 |
| The directory is polled every 0.1 s | 5,624, 4,597, 5,394, 5,678, 5,732 | 5,624 |

None gains measurably, so none was kept. With 8 cores, the unchanged code needs 0.39 to 0.43 of Swarm's time.

## Other checks

- The stack of Debian's programs ran again on three machines after these changes, and none of 1,762 requests failed.
- In the Debian 12 guest, with its default kernel settings, the benchmark connected 1,000 network namespaces to a router with 1,999 peers on the kernel's
  WireGuard. After its repairs, each of 980 reached another, and the kernel logged no overflow. They were not containers.
- Four idle workers with host names send no DNS query in a minute. If the names lead to no machine, each worker asks once for each peer.
- `tasks.NAME` stays empty while no task is ready, as in Swarm. Replicas whose health check looks up `peers.NAME` become healthy.

## What is left

- The speed of the kernel's WireGuard is unknown, and the arm64 gate has run only under QEMU.
- Verifying a change reads the worker's whole copy of that network or of the ingress ports, in 10 ms at 30,000 endpoints. A change of the workers reads all
  routes and WireGuard peers again, in about 90 ms of CPU time at 2,000 workers.
- An upgrade does not copy the host's tracked flows, so open connections survive only if the router translates them alike.
- If the agent dies between a container's start and the release of its gate, the task fails with status 125 and has run nothing.
- With `no-new-privileges`, a non-root program gets no file capabilities, because the execution of the gate has dropped the permitted set. A plain
  container behaves alike on Docker 20.10, but keeps them on Docker 29. File capabilities on the gate should close that gap. They need `CAP_SETFCAP` and a
  mount without `nosuid`, and the kernel would then limit the task's stack to 8 MiB, so this was not built.
- With VXLAN, the filter of source addresses is in the host's table, so it is missing between a flush and its repair.
