# An overlay, or translation to host ports

[task-network](task-network.md) has since replaced the bridge that this entry chose.

## Problem

Of 24 public stack files that deployed, 23 used networks and 12 ingress ports, and both were ignored. Containers on different workers had to reach each other
by name, with the kernel carrying the packets, and without an agent or a quorum.

## Options

- **Host ports.** The client's worker translates a service's address to a port of the server's machine, and the engine translates that to the container.
- **Overlay.** Each worker has a subnet, and VXLAN connects them. The client's worker translates a service's address to a task's.

Commit 1906ab5 has both in `BenchmarkDataPath` (`internal/e2e/containers`). For host ports it has only the data path, with fixed ports and
without allocation or isolation. Two containers ran on two engines in network namespaces, joined by veth pairs.

| | machine to machine | host ports | overlay |
| --- | --- | --- | --- |
| Link bytes for a one-byte request and response | 136 | 136 | 236 |
| Link bytes for a connection with one such exchange | 678 | 678 | 1,177 |
| Round trip, µs | 39 (34 to 40) | 60 (59 to 65) | 80 (74 to 81) |
| New connection with one exchange, µs | 509 (475 to 716) | 685 (625 to 687) | 752 (728 to 752) |
| One stream, Gbit/s | 9.3 (8.1 to 10.0) | 6.9 (6.4 to 7.0) | 6.0 (5.9 to 6.3) |

Times are the median and range of three alternating runs on an otherwise idle 32-core AMD EPYC virtual machine.
A veth pair carries segments of 64 KiB, so the stream does not show what a real link pays: by calculation, 1,348 of 1,464 bytes are payload
instead of 1,448 of 1,514, or 3.7% less.

## Decision

The overlay, although it costs more. Host ports need every port in advance, and stack files do not declare the ports between their services: the
example's Redis names none. A server also sees only the client's machine, so isolation would need to tell every server's worker where its
clients run. Programs that advertise their own address, as clustered databases do, would not work at all.

## Smaller decisions

| question | choice | reason |
| --- | --- | --- |
| One bridge for each network, as in Swarm, or one for each worker? | One for each worker, and a packet filter | A task has one interface and address, which the engine sets up before its first instruction, and networks need no state of their own. |
| Who chooses a task's address? | The state machine | It is certified with the order, and no worker can claim another's. It costs 5 bytes for each task in an assignment. |
| Which range? | 240.0.0.0/6 | 65,536 workers with 1,024 addresses each need 26 bits, which no private range has. |
| Task addresses in DNS, or a virtual address? | Virtual | A client that resolves a name once, at its start, must survive an update of the server. |
| DNS in the agent? | Its own process | Names must resolve while the agent restarts. |
| nftables through netlink, or through `nft`? | `nft` | The whole policy is one readable template. Each change costs a process, which runs while the engine creates the container. Routes and devices use netlink. |

## What failed

- A task could not reach itself through its service's address. We had made the bridge promiscuous, expecting the host to route the translated packet back. On this kernel
  it did not. Hairpin mode on each port works. The three-worker example passed without it, because no service there calls itself.
- An accept in our nftables table cannot override the engine's iptables drop, since a packet must pass both. The table therefore marks a packet, and one rule
  in `DOCKER-USER` accepts the mark. This also means that the bridge drops traffic between tasks if someone deletes the table.

## Start time

With the overlay, a scale command took about 140 ms longer than the engine's own create and start on its default bridge, where the target is 15 ms.
Nearly all of that is the engine's. For a container on any user-defined network, Docker 20.10 sets up its embedded DNS server: `strace` shows one more
execution of `dockerd` and eleven of `iptables`, one after another. No option turns that off.

These are medians in ms, from two runs on a shared machine.

| | 15 containers each | 30 containers each |
| --- | ---: | ---: |
| Engine, default bridge | 423 | 451 |
| Engine, user-defined bridge | 533 | 577 |
| Engine, no network | 312 | |
| Engine, in the network namespace of a running container | 179 | |
| Quorate | 572 | 592 |
| Swarm, default bridge | | 625 |

Single starts vary by more than our share, so the benchmark also reports the time until the engine's `create` event, where the second run had 40.1 against 27.5 ms.
Timestamps in the driver, under load, split our share into 8.7 ms until the order arrives, 2.4 ms for the image inspection, and 0.2 ms from the creation to the start.
The update of the packet filter is hidden by the creation.

| option | gain | verdict |
| --- | --- | --- |
| The default bridge for tasks without networks | about 120 ms | No. It takes no fixed address, so isolation would need a second mechanism, and 23 of 24 public stack files use networks. It would mainly speed up the benchmark. |
| No network, and our own interface afterwards | up to 220 ms | No. The engine has no pause between the namespace and the first instruction, so a task would start without its network. |
| Namespaces prepared ahead, in idle containers | about 350 ms | Not built. It doubles the containers and needs an image. The engine also refuses a host name, DNS servers and host ports for a container that joins another, and they are unknown in advance. It is the one way below the engine's own time. |
| Cache the image inspection | 2 ms | No. It goes stale when an image is removed, and the inspection is also what waits for a restarting engine. |

The driver is therefore unchanged. It misses the target against the default bridge, and is at about the target against the same kind of network.

## One refused connection in 2,909

The example's test failed once on a busy machine: an ingress port refused one connection during an update. Stale endpoints would have
refused a series, so the suspect was the replacement of the table. The first guess, that the transaction is not atomic for rules, was
wrong: a single rule lost none of 1.8 million connections in 529 replacements, whether the table was flushed or deleted. The cause was the anonymous
map that selected the target. A packet that is still in the old rules finds the old map already empty, and is not translated.

| in a namespace, with 300 rules before the translation and 220 replacements | refused, of 1.08 million connections |
| --- | ---: |
| `numgen random mod 2 map { … }` | 103 |
| one rule for each target | 0 |
| an anonymous set in the match | 0 |

Each target now has its own rule. Only a connection's first packet passes through them.
