package replica

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorate/quorate/internal/async/panics"
	"github.com/quorate/quorate/internal/wire/transport"
)

// gossipQueue holds one peer's gossip until the application takes it. It outlives the peer's streams and ends with its
// key, so reconnecting gains nothing, and a replacement inherits nothing.
type gossipQueue struct {
	messages    chan queuedGossip
	queuedBytes *semaphore.Weighted
}

// queuedGossip is a message with the stream on which it has arrived.
type queuedGossip struct {
	encoded []byte
	stream  transport.Stream
}

func newGossipQueue() *gossipQueue {
	return &gossipQueue{messages: make(chan queuedGossip, maxQueuedMessages), queuedBytes: semaphore.NewWeighted(maxQueuedGossipBytes)}
}

func (g queuedGossip) getWeight() int64 { return int64(min(len(g.encoded), maxQueuedGossipBytes)) }

// pushMessage waits for space in the queue.
func (q *gossipQueue) pushMessage(ctx context.Context, message queuedGossip) error {
	return pushWeighted(ctx, q.messages, q.queuedBytes, message, message.getWeight())
}

// deliverGossip passes the gossip of source to the application, within the peer's share of time, until the mesh closes.
//
// It has a goroutine of its own. Otherwise the time to decode the commands that a leader forwards would count toward the
// deadlines of the blocks behind them.
func (m *mesh) deliverGossip(source *route) {
	for m.ctx.Err() == nil {
		select {
		case message := <-source.gossip.messages:
			cost, err := m.receiveGossip(source.peer, message.encoded)
			source.gossip.queuedBytes.Release(message.getWeight())
			if err != nil {
				m.loop.replica.config.Logger.Debug("handling gossip failed", "peer", source.peer, "error", err)
				message.stream.Close()
			}
			// The only error is the end of m.ctx.
			_ = source.inbox.shares.gossipTime.ChargeAndWait(m.ctx, source.inbox.key, cost.Seconds())
		case <-m.ctx.Done():
		}
	}
}

// receiveGossip returns an error if the application panics.
func (m *mesh) receiveGossip(peer int, encoded []byte) (cost time.Duration, err error) {
	defer panics.Recover(&err)
	return m.loop.replica.hooks.ReceiveGossip(peer, encoded), nil
}

// OfferGossip sends peer gossip that it probably holds already, unless their link is congested.
func (r *Replica) OfferGossip(peer int, gossip []byte) {
	if !r.description.Load().congestedPeers.Contains(peer) {
		r.GossipToPeer(peer, gossip)
	}
}

// IsBackingOff reports whether the links to two peers have recently had long queues.
func (r *Replica) IsBackingOff() bool { return r.description.Load().isBackingOff }
