# NET-32: undoing a change of the tunnel interrupts traffic (open)

Found by an independent tester of the workers (a model).

**Trigger.** The tunnel changes again about 3 s after a change, or an agent restarts during one.

**Effect.** Requests between workers fail, for about 7 s in the first case.

**Cause.** A worker keeps only the transport on which it sends as the previous one, although its peer may have switched already. A restarted agent knows no previous one.

**Not fixed yet.** No fix was attempted. A worker would have to keep each recent transport until its own deadline, and store those for the next agent.

**Test.** `TestWorkerAcceptsThePeersTransportAfterAChangeIsUndone` is expected to fail.
