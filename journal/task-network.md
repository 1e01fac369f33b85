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

## What is left

- **The kernel's WireGuard has never run:** the test kernel lacks it. It shares all code with wireguard-go except for one `LinkAdd`. The arm64 gate
  has run only under QEMU, and firewalld not at all.
- **The stored copy of the directory is still written whole.** With 30,000 endpoints both behind ingress ports and on local networks, a change takes
  about 45 ms to encode 1.5 MB of proofs, and 10 ms to verify. A change of the workers reads all routes again, in 45 to 90 ms.
- **At that size the first write takes 3.3 to 3.9 s,** and a repair of the router's whole table repeats a part of it, so it may exceed 2 s.
- An upgrade does not copy the host's tracked flows, so open connections survive only if the router translates them alike.
- If the agent dies between a container's start and the release of its gate, the task fails with status 125 and has run nothing.
- With `no-new-privileges`, the gate's `execve` should cost a non-root program its file capabilities. That has not been tested.
- With VXLAN, the filter of source addresses is in the host's table, so it is missing between a flush and its repair.
