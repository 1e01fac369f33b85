# NET-83: a worker whose agent stops during a change of the tunnel can lose a returning peer

**Found** as a stated limit of the fix of [NET-32](net-32-undone-tunnel-change.md).

**Trigger.** The tunnel changes while the agent of worker B is stopped. Worker A acknowledges the change, and keeps sending to B on the previous tunnel. A's agent then stops too, and B's returns.

**Effect.** Once B has acknowledged, it no longer accepts the previous tunnel, on which A's kernel still sends. Their tasks cannot reach each other until A's agent runs again.

**Cause.** An acknowledgement says that a worker accepts the new tunnel, and not that it sends on it to every peer.

**Fix.** A's resolver, which outlives its agent, adds a byte to its responses to B while A sends to B on the previous tunnel. B probes the peers that had acknowledged before it learned of the change, and
withholds its own acknowledgement while one of them says so. `network show` lists B as pending meanwhile, so VXLAN is never open without a sign of it. A response counts for 13 s, so a dead machine keeps nothing pending.
On real workers in a full mesh, 205 of 990 requests failed before the fix. None failed after it, in one run with each layout.

**Rejected.** Accepting the previous tunnel from every worker that is down would reopen VXLAN long after a change to WireGuard. A second acknowledgement in the directory needs a feature level.

**Limits.** Both agents must be of this release. If the two machines also lose each other for more than 13 s before A's agent returns, B acknowledges.

**Tests.** `TestReturningWorkerAcceptsTheTunnelOfAStoppedAgent` and `TestResponseToAProbeEndsWithTheSuffixOfItsSender`.
