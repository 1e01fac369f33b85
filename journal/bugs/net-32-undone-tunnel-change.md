# NET-32: undoing a change of the tunnel interrupts traffic (open below level 5)

Found by an independent tester of the workers (a model).

**Trigger.** The tunnel changes again about 3 s after a change, or an agent restarts during one.

**Effect.** Requests between workers fail, for about 7 s in the first case.

**Cause.** A worker keeps only the transport on which it sends as the previous one, although its peer may have switched already. A restarted agent knows no previous one.

**Fix.** A worker accepts each replaced transport for 10 s, whether or not it has sent on it. It stores unfinished changes in its runtime directory for the next agent.

**Tests.** `TestWorkerAcceptsThePeersTransportAfterAChangeIsUndone` and `TestRestartedAgentContinuesAChangeOfTransport`. With an agent killed 1 s after a change, 20 of
159 requests took over 0.9 s before the fix, and none after it.

**A stopped agent.** A worker whose agent is stopped before it learns of a change has no device for the new tunnel, and was cut off after 3 s. After a change to
VXLAN, its peers now keep WireGuard for it while it is down, or while its resolver's responses to probes name WireGuard as its setting. The mark alone would leave
the 10 s before it open, and probes alone would give up during a link outage. `TestWorkerKeepsWireGuardForAPeerWhoseAgentIsStopped` and
`TestChangeToVXLANKeepsAStoppedAgentsTasksReachable` show it.

**Acknowledgements.** That left a change to WireGuard, where peers cannot tell the stopped worker's VXLAN from forged packets, and a worker that joins or reboots after either change. A second
reader (a model) proposed to keep the change visibly pending. From level 5, a worker acknowledges a setting in its heartbeats 6 s after it has written it, and the directory certifies that
in its route. Two workers accept the previous tunnel from each other until both have acknowledged, and a worker sends on it to a peer that is down or whose probes name it. That follows from the
directory alone, so it holds for a new worker too. The state accepts only an acknowledgement of the current setting, so no worker can reopen VXLAN.

A barrier of the whole cluster was rejected without being built: a large fleet always has a worker that is down, so it would never encrypt anything.

**Cost.** After a change to WireGuard, packets with the address of a pending worker stay unauthenticated until its agent runs or it is removed. `network update` says so, and `network show` lists those
workers. A change rewrites each worker's route once.

**Limit.** [NET-83](net-83-two-stopped-agents.md) remains with two stopped agents.

**Tests of level 5.** `TestChangeToWireGuardKeepsAStoppedAgentsTasksReachable`, `TestPeersKeepThePreviousTunnelUntilItsWorkerAcknowledges` and `TestWorkerCanAcknowledgeOnlyTheCurrentTunnel`.
