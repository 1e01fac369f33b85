# NET-83: a worker whose agent stops during a change of the tunnel can lose a returning peer (open)

**Found** as a stated limit of the fix of [NET-32](net-32-undone-tunnel-change.md).

**Trigger.** The tunnel changes while the agent of worker B is stopped. Worker A acknowledges the change, and keeps sending to B on the previous tunnel. A's agent then stops too, and B's returns.

**Effect.** Once B has acknowledged, it no longer accepts the previous tunnel, on which A's kernel still sends. Their tasks cannot reach each other until A's agent runs again.

**Cause.** An acknowledgement says that a worker accepts the new tunnel, and not that it sends on it to every peer.

**Why it is not fixed.** Accepting the previous tunnel from every worker that is down would reopen VXLAN long after a change to WireGuard. A fix needs a second acknowledgement in the directory. It was not built.

**Workaround.** Start A's agent.

**Test.** `TestReturningWorkerAcceptsTheTunnelOfAStoppedAgent` is expected to fail.
