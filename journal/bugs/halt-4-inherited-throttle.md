# HALT-4: a replacement inherited the throttle of the faulty manager

**Found by** an independent tester of consensus and recovery (a model).

**How it showed.** A faulty manager sent 500 costly gossip messages to each peer, and was replaced. The survivors called the new manager unavailable, and
after one ordinary crash nothing committed, although three honest managers were voting.

**Cause.** The share of time for gossip was keyed by manager index and outlived the epoch, and its debt had no bound ([HALT-3](halt-3-gossip-reconnections.md)).
The new manager's first report waited for that debt. Its gossip queue then filled, which blocked its stream's votes and pings.

**Fix.** That share is now one of the mesh's, which is rebuilt for each epoch's keys, and its debt is at most the cost of one message. The shares of catch-up,
which were also keyed by index, start anew in each epoch too. The shares of reports and commands drop what exceeds them, so they hold no lasting debt.

**Test.** `TestReplacementInheritsNoDebtOfTheReplacedKey` in `internal/manager`.

**Cost.** None.
