package replica

import (
	"github.com/quorate/quorate/internal/async/panics"
	"github.com/quorate/quorate/internal/wire/transport"
)

// queuedGossip is a message with the stream on which it has arrived.
type queuedGossip struct {
	encoded []byte
	stream  transport.Stream
}

// deliverGossip passes the gossip of source to the application until the mesh is closed.
//
// It has a goroutine of its own. Otherwise the time to decode the commands that a leader forwards would count toward the
// deadlines of the blocks behind them. All streams of a peer share that goroutine, because the application makes it wait
// for the peer's share: one for each stream would keep its queue in memory for longer with each reconnection.
func (m *mesh) deliverGossip(source *route) {
	for m.ctx.Err() == nil {
		source.gossip.handleNext(m.ctx.Done(), func(next queuedGossip) {
			err := m.receiveGossip(source.peer, next.encoded)
			if err != nil {
				next.stream.Close()
			}
		})
	}
}

// receiveGossip returns the application's panic, if any.
func (m *mesh) receiveGossip(peer int, encoded []byte) (err error) {
	defer panics.Recover(&err)
	m.loop.replica.hooks.ReceiveGossip(peer, encoded)
	return nil
}
