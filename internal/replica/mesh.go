package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// mesh holds the streams to the manager set of one epoch. Every manager dials every other, which is how it learns of
// reconfigurations, and either stream of a pair carries both directions, so a restarted manager waits for nobody's
// backoff.
type mesh struct {
	loop   *eventLoop
	status Status
	ctx    context.Context
	close  context.CancelFunc
	routes [node.LearnerPeerIndex + 1]struct{ peer, sync *route }
}

// route is one channel to one peer.
type route struct {
	peer    int
	channel transport.Channel
	inbox   *inbox
	// gossip is nil on the Sync channel, which carries none.
	gossip *gossipQueue

	mutex sync.Mutex
	// streams has at most one dialed and one accepted stream. The last is the newest.
	streams []*openStream
}

type openStream struct {
	transport.Stream
	isDialed bool
	openedAt time.Time
	// cancel ends the waits of the stream's reader, which hold a message, and closes the stream.
	cancel context.CancelFunc
}

// chooseStream returns the stream to send message on, or nil.
//
// Consensus messages resist packet loss only on a dialed stream, but a much newer accepted one suggests that the peer
// has restarted, and is preferred until the dialed one would have timed out. Catch-up responses resist it only on an
// accepted stream, which a peer that restarts replaces at once.
func (r *route) chooseStream(message *peerpb.PeerMessage) *openStream {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.streams) == 0 {
		return nil
	}
	oldest, newest := r.streams[0], r.streams[len(r.streams)-1]
	mayHaveRestarted := newest.openedAt.Sub(oldest.openedAt) >= mutualDialWindow &&
		time.Since(newest.openedAt) <= brokenStreamTimeout
	switch {
	case r.channel == transport.ChannelPeer && oldest.isDialed && !mayHaveRestarted:
		return oldest
	case message.SyncResponse != nil && !oldest.isDialed:
		return oldest
	}
	return newest
}

func openMesh(loop *eventLoop, status Status, isRetired bool) *mesh {
	opened := &mesh{loop: loop, status: status}
	opened.ctx, opened.close = context.WithCancel(loop.ctx)
	shares := newPeerShares(loop.replica.config.Throttling)
	for peer := range opened.routes {
		routes, name := &opened.routes[peer], "learner"
		if peer != node.LearnerPeerIndex {
			name = status.Trust.Current().Set().Managers[peer].Name
		}
		routes.peer = &route{peer: peer, channel: transport.ChannelPeer, inbox: newInbox(shares, name), gossip: newGossipQueue()}
		routes.sync = &route{peer: peer, channel: transport.ChannelSync, inbox: newInbox(shares, name+"/sync")}
		if isRetired || peer == status.Index || peer == node.LearnerPeerIndex {
			continue
		}
		loop.goroutines.Go(func() { opened.maintainStream(routes.sync) })
		if status.Index >= 0 {
			loop.goroutines.Go(func() { opened.maintainStream(routes.peer) })
			loop.goroutines.Go(func() { opened.deliverGossip(routes.peer) })
		}
	}
	return opened
}

func (m *mesh) maintainStream(target *route) {
	config, trust := &m.loop.replica.config, m.status.Trust
	dial := func(ctx context.Context) (transport.Stream, error) {
		return link.Dial(ctx, config.Network, target.channel, m.status.Keys.Signing, trust, trust.Current().Set().Managers[target.peer])
	}
	for delay := minRedialDelay; ; delay = min(2*delay, maxRedialDelay) {
		hedgeInterval := dialHedgeInterval
		if m.loop.replica.IsBackingOff() {
			hedgeInterval = backoffHedgeInterval
		}
		stream, err := dialHedged(m.ctx, hedgeInterval, dial)
		if reconfiguration, isReconfiguration := errors.AsType[*link.ReconfigurationError](err); isReconfiguration {
			m.loop.postCall(func() { m.loop.node.ExtendTrust(reconfiguration.Trust) })
		} else if err != nil {
			config.Logger.Debug("dialing a peer failed", "peer", target.peer, "channel", target.channel, "error", err)
		} else {
			openedAt := time.Now()
			if m.serveStream(m.ctx, target, &openStream{Stream: stream, isDialed: true, openedAt: openedAt}); time.Since(openedAt) > maxRedialDelay {
				delay = minRedialDelay
			}
		}
		if wait.Sleep(m.ctx, delay) != nil {
			return
		}
	}
}

// ServeStream serves an accepted Peer or Sync stream, before Hello. It sends the reconfigurations to any client.
func (r *Replica) ServeStream(ctx context.Context, channel transport.Channel, stream transport.Stream) {
	current, trust := r.mesh.Load(), r.GetStatus().Trust
	var target *route
	err := link.Accept(stream, trust, func() (err error) {
		if current == nil || current.status.Trust != trust {
			return errors.New("the replica is not running")
		}
		target, err = current.findRoute(channel, stream.PeerKey())
		return err
	})
	if err == nil {
		current.serveStream(ctx, target, &openStream{Stream: stream, openedAt: time.Now()})
	}
}

func (m *mesh) findRoute(channel transport.Channel, key certificate.PublicKey) (*route, error) {
	peer, isManager := m.status.Trust.Current().FindIndex(key)
	switch {
	case m.status.Index < 0:
		return nil, errors.New("this manager is not in the current manager set")
	case isManager && peer != m.status.Index && channel == transport.ChannelPeer:
		return m.routes[peer].peer, nil
	case isManager && peer != m.status.Index && channel == transport.ChannelSync:
		return m.routes[peer].sync, nil
	case !isManager && channel == transport.ChannelSync && m.loop.replica.hooks.IsLearner(key):
		return m.routes[node.LearnerPeerIndex].sync, nil
	}
	return nil, fmt.Errorf("key %s is neither a peer's nor that of the learner of a replacement", key)
}

func (m *mesh) serveStream(ctx context.Context, target *route, stream *openStream) {
	ctx, stream.cancel = context.WithCancel(ctx)
	defer stream.cancel()
	defer context.AfterFunc(m.ctx, stream.cancel)()
	context.AfterFunc(ctx, stream.Close)
	m.updateStreams(target, func(streams []*openStream) []*openStream {
		if index := slices.IndexFunc(streams, func(other *openStream) bool { return other.isDialed == stream.isDialed }); index >= 0 {
			streams[index].cancel()
			streams = slices.Delete(streams, index, index+1)
		}
		return append(streams, stream)
	})
	err := m.receiveMessages(ctx, target, stream)
	m.loop.replica.config.Logger.Debug("a peer stream ended", "peer", target.peer, "channel", target.channel, "error", err)
	m.updateStreams(target, func(streams []*openStream) []*openStream {
		return slices.DeleteFunc(streams, func(other *openStream) bool { return other == stream })
	})
}

// updateStreams tells the node of every change, because any of them may have lost messages.
func (m *mesh) updateStreams(target *route, update func([]*openStream) []*openStream) {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	target.streams = update(target.streams)
	isConnected := len(target.streams) > 0
	m.loop.postCall(func() {
		switch {
		case m.loop.mesh != m:
		case target.channel == transport.ChannelPeer:
			m.loop.node.SetConnected(target.peer, isConnected)
		default:
			m.loop.node.SetSyncConnected(target.peer, isConnected)
		}
	})
}

func (m *mesh) sendMessage(peer int, message *peerpb.PeerMessage) {
	target := m.routes[peer].peer
	if node.IsSyncMessage(message) {
		target = m.routes[peer].sync
	}
	if stream := target.chooseStream(message); stream != nil {
		message = m.shortenBlock(peer, message)
		m.loop.replica.metrics.sentBytes[classifyMessage(message)].Add(float64(message.SizeVT()))
		stream.Send(message)
	}
}
