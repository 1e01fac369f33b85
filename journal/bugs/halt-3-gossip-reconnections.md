# HALT-3: reconnections multiplied a peer's gossip queue

**Found by** an independent tester of consensus and recovery (a model). A review of unreleased work had found it too.

**How it showed.** A faulty manager opened one Peer stream after the other, with one or two invalid gossip messages on each. Every honest manager grew by
1 GiB in 20 s, kept over 1,100 goroutines after the sender was killed, and did not exit on SIGTERM.

**Cause.** Each stream had its own gossip goroutine and its own queue of 8 MiB. The application charged each message after the work, and waited for the
peer's share without a context. Each new stream thus got one message handled for free, added to the debt, and kept its queue until that debt was paid.

**Fix.** The queue, the goroutine and the share belong to the peer's route in the mesh, so all its streams share them. The application only returns the cost,
and the replica waits on the mesh's context. A replaced stream's waits are cancelled. The same mistake was in the reader, which decoded a message before it
waited for the peer's share of bytes, and charged no malformed one. It now waits first.

**Tests.** `TestReconnectionsShareOneGossipQueueAndOneShare` and `TestReconnectionsGetNoMessagesDecodedForFree` in `internal/replica`, and the time to stop in
`TestReplacementInheritsNoDebtOfTheReplacedKey` in `internal/manager`. The floods already reconnected, but looked only at latency and at 3 GiB of heap.
`TestReconnectionsOfAManagerLeaveNoGoroutines` now generates messages for every field, and counts what the streams leave behind. It fails without the fix.

**Cost.** The dialed and the accepted stream of a peer share one goroutine for gossip. The resource `peer_gossip_time` names the peer instead of its index.
