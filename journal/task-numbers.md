# Naming the expected task exactly

**Problem.** The tag of [NET-3](bugs/net-3-outdated-endpoints.md) has only 6 bits in a datagram that may be fragmented, so 1 in 90 reused addresses accepted such a datagram from an
outdated worker. The check must work without either agent, without a quorum and across a restore, and must not grow with the square of the fleet.

## Options

Only the last one was built.

| Option | Why not |
| --- | --- |
| Refuse datagrams from a worker that is down to the tasks that have started since | It leaves the 10 s before the mark open, and a worker can be outdated without being down. |
| The sender's agent confirms each endpoint | That needs traffic between all pairs of workers or, on demand, loses the first datagrams. |
| A counter for each address as the tag | It wraps after 90 reuses, and a restore repeats its values. |
| The receiver remembers the tags of an address's earlier tasks | The history fills up, and lacks the tasks that the receiver never saw. |
| Workers report the height that they have applied, and the state reuses an address only after all have passed its release | It adds no packet, and was the preferred design. But a worker learns no height while nothing changes, so all would have to fetch proofs periodically, and sync them before reporting. A nearly full subnet would wait for the whole fleet, and lagging workers, restores and joins each need a rule. |
| A second tunnel whose key is the task | It needs a route for each endpoint, and lowers the MTU. |
| **The task's number in each SYN, and in a copy that precedes datagrams** | Chosen: it needs no state, clock or agent, so no fault can defeat it. |

## Details that mattered

- The number is the XOR of the halves of the task's ID. That rotates the sequence number, so two tasks of a worker differ until the cluster has created 2^32 tasks.
- A SYN's acknowledgment field is unused, so TCP needs no further packet.
- A datagram has no such field. `dup` makes a copy, the announcement, after the source has been translated. One for each pair of tasks every 250 ms suffices, because the receiver remembers it.
- The number replaces content and not the ports. VXLAN derives its outer port from them, so the announcement could otherwise take another path, and arrive after its datagram.
- Announcements have TTL 1, so a router of 0.4.0 delivers none. Senders can therefore always send them, and no moment exists at which a receiver requires what a sender does not yet send.
- The first version checked the number before the tag. It dropped datagrams that the tag had refused with an ICMP error, which `TestOutdatedEndpointDoesNotLeadToAnotherTask` showed.
- `dup` sets the DF flag, and current kernels refuse a rule that clears it. The announcement of an ingress datagram whose fragments exceeded the tunnel's MTU was therefore dropped, and with it
  the datagram, which `TestFirstDatagramsBetweenMachinesArriveExactlyOnce` showed. The uplink now has the MTU of the tunnel and the tasks.
- A worker's own copies can disagree about an address, as can an endpoint and a local task. Such an address gets no new flow until they agree.

## Cost and limits

- A pair of tasks that exchanges datagrams sends up to four more a second in each direction. Each endpoint has one more element in the router's table. The kernel needs `nft_dup_ipv4`.
- If a pair's first announcement is lost, its datagrams are dropped for up to 250 ms. Under VXLAN, so is a first datagram with under 8 bytes of content that overtakes its announcement.
- A task keeps its MTU if the machine's falls later. If its first datagram is too large, that is dropped, and an ICMP error tells the task the new MTU.
- A worker that still runs 0.4.0, and any worker below feature level 5, is checked by its tags alone.
