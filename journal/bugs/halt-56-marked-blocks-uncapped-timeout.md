# HALT-56: commits resumed long after a marked manager had returned

Found by a reviewer of the code (a model), before any release had [marks](../absent-manager.md).

**Trigger.** An honest manager is down, and the pending blocks mark it. The faulty manager withholds its block votes, but lets views fail, so the commit timeout doubles. It stops when the honest one returns.

**Cause.** The commit timeout has no cap while a follower is unavailable, because the pending blocks commit as soon as either manager is back. That is false for blocks that mark the one that is back: they need another view.

| outage | first commit after it at level 4 | with marks | with the fix |
| ---: | ---: | ---: | ---: |
| 2 s | 0.3 s | 5.5 s | 4.0 s |
| 10 s | 0.2 s | 19.6 s | 1.6 s |
| 40 s | 0.1 s | 77.7 s | 0.2 s |

These are four cores in virtual time. Nothing ran on real processes.

**Fix.** The cap of 4 s applies while an uncommitted block of the view marks an available manager. The next leader does not mark that one, so the faulty manager cannot use this to lengthen the uncommitted chain.

**Test.** `TestMarkedBlocksOfAnOutageDelayTheNextCommitByOneCappedTimeout` in `internal/consensus`.

**What remains.** Such an outage can end up to one capped timeout later than without marks, plus the next views' timeouts. The longest wait in these runs was 5.6 s.
