# NET-32: undoing a change of the tunnel interrupts traffic (partly fixed)

Found by an independent tester of the workers (a model).

**Trigger.** The tunnel changes again about 3 s after a change, or an agent restarts during one.

**Effect.** Requests between workers fail, for about 7 s in the first case.

**Cause.** A worker keeps only the transport on which it sends as the previous one, although its peer may have switched already. A restarted agent knows no previous one.

**Fix.** A worker accepts each replaced transport for 10 s, whether or not it has sent on it. It stores unfinished changes in its runtime directory for the next agent.

**Tests.** `TestWorkerAcceptsThePeersTransportAfterAChangeIsUndone` and `TestRestartedAgentContinuesAChangeOfTransport`. With an agent killed 1 s after a change, 20 of
159 requests took over 0.9 s before the fix, and none after it.

**Still open.** A worker whose agent is stopped before it learns of a change has no device for the new tunnel, and is cut off after 3 s until the agent runs. After a
change to WireGuard, its peers cannot wait for it, because they would keep accepting unauthenticated packets. After a change to VXLAN they could, which was not attempted.
`TestWorkerKeepsWireGuardForAPeerWhoseAgentIsStopped` is expected to fail.
