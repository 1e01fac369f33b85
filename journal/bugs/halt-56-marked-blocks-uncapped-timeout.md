# HALT-56: commits resumed long after a marked manager had returned

Found by a reviewer of the code (a model), before any release had [marks](../absent-manager.md).

**Trigger.** An honest manager is down, and the pending blocks mark it. The faulty manager withholds its block votes, but lets views fail, so the commit timeout doubles. It stops when the honest one returns.

**Cause.** The commit timeout has no cap while a follower is unavailable, because the pending blocks commit as soon as either manager is back. That is false for blocks that mark the one that is back: they need another view.

| outage | first commit after it at level 4 | with marks | with the first fix |
| ---: | ---: | ---: | ---: |
| 2 s | 0.3 s | 5.5 s | 4.0 s |
| 10 s | 0.2 s | 19.6 s | 1.6 s |
| 40 s | 0.1 s | 77.7 s | 0.2 s |

These are four cores in virtual time. Nothing ran on real processes.

**First fix.** The cap of 4 s applied while an uncommitted block of the view marked an available manager. The longest wait in these runs was then 5.6 s.

**Fix.** The timeout of [HALT-48](halt-48-returned-marked-follower.md) replaces that cap, and failed views do not double it. The first commit follows outages of 1 to 40 s after 0.32 to 0.35 s.

**Test.** `TestMarkedBlocksOfAnOutageDelayTheNextCommitByOneShortTimeout` in `internal/consensus`.
