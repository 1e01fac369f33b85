# NET-32: undoing a change of the tunnel interrupts traffic (partly fixed)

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

**Still open.** After a change to WireGuard, the stopped worker still sends VXLAN. Its peers cannot tell those packets from forged ones, so they cannot both honor the
setting and wait for it. `TestWorkerKeepsVXLANForAPeerWhoseAgentIsStopped` is expected to fail. After a change to VXLAN, a worker that joins or reboots later does
not know of the change, and does not reach the stopped one.

**Independent check.** A second reader (a model) found a gap, so this is no inherent limit. The argument assumes that the stopped worker can only send VXLAN. But each worker could keep a WireGuard device
beside VXLAN, and its table could send to a peer through WireGuard once an authenticated packet has come from there, which needs no agent. Or the change could stay pending, and visibly so, until every worker has applied it.
Neither was built.
