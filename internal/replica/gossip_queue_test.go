package replica

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// gossipCounter counts the messages of gossip, each of which costs one second of the sender's share.
type gossipCounter struct {
	Hooks
	count atomic.Int64
}

func (c *gossipCounter) ReceiveGossip(int, []byte) time.Duration {
	c.count.Add(1)
	return time.Duration(maxGossipTimeFraction * float64(time.Second))
}

// gossipStream delivers remainingCount copies of a message, and then blocks until it is closed.
type gossipStream struct {
	transport.Stream
	encoded        []byte
	remainingCount int
	ctx            context.Context
	cancel         context.CancelFunc
}

func (s *gossipStream) Close() { s.cancel() }

func (s *gossipStream) Receive(message api.Message) error {
	if s.remainingCount--; s.remainingCount >= 0 {
		return message.UnmarshalVT(s.encoded)
	}
	<-s.ctx.Done()
	return transport.ErrClosed
}

// gossipFixture serves the streams of one peer in one epoch, without dialing.
type gossipFixture struct {
	*mesh
	source      *route
	goroutines  sync.WaitGroup
	readerCount atomic.Int64
}

func startGossipFixture(t *testing.T, idle *mesh, hooks Hooks) *gossipFixture {
	idle.loop.replica.hooks, idle.loop.replica.config.Logger = hooks, slog.New(slog.DiscardHandler)
	f := &gossipFixture{mesh: &mesh{loop: idle.loop, status: idle.status}}
	f.ctx, f.close = context.WithCancel(t.Context())
	f.source = &route{peer: 1, channel: transport.ChannelPeer, inbox: newTestInbox(), gossip: newGossipQueue()}
	f.goroutines.Go(func() { f.deliverGossip(f.source) })
	return f
}

func (f *gossipFixture) acceptStream(messageCount, gossipBytes int) {
	stream := &gossipStream{encoded: api.Encode(&peerpb.PeerMessage{Gossip: make([]byte, gossipBytes)}), remainingCount: messageCount}
	stream.ctx, stream.cancel = context.WithCancel(context.Background())
	f.readerCount.Add(1)
	f.goroutines.Go(func() {
		defer f.readerCount.Add(-1)
		f.serveStream(context.Background(), f.source, &openStream{Stream: stream})
	})
	synctest.Wait()
}

func TestReconnectionsShareOneGossipQueueAndOneShare(t *testing.T) {
	idle := newIdleMesh(t)
	synctest.Test(t, func(t *testing.T) {
		const streamCount, streamLifetime = 50, 100 * time.Millisecond
		hooks := &gossipCounter{}
		f := startGossipFixture(t, idle, hooks)
		for range streamCount {
			f.acceptStream(2, maxQueuedGossipBytes/4)
			time.Sleep(streamLifetime)
			require.EqualValues(t, 1, f.readerCount.Load(), "readers, each of which may hold a message")
		}
		// The burst pays for two messages, and one more may be unpaid.
		require.InDelta(t, (streamCount*streamLifetime).Seconds()+3, hooks.count.Load(), 1)

		closedAt := time.Now()
		f.close()
		f.goroutines.Wait()
		require.Zero(t, time.Since(closedAt), "the time to stop")
	})
}

func TestReconnectionsGetNoMessagesDecodedForFree(t *testing.T) {
	target := newIdleMesh(t)
	dense := &peerpb.PeerMessage{StartupReply: &peerpb.StartupReply{Votes: slices.Repeat([]*peerpb.Vote{{}}, api.MaxMessageFields-2)}}
	// The last field has the wrong wire type, which only the decoder notices.
	field := dense.ProtoReflect().Descriptor().Fields().ByName("gossip")
	malformed := protowire.AppendVarint(protowire.AppendTag(api.Encode(dense), field.Number(), protowire.VarintType), 0)
	synctest.Test(t, func(t *testing.T) {
		const streamCount = 12
		source, start := &route{peer: 1, channel: transport.ChannelPeer, inbox: newTestInbox()}, time.Now()
		for range streamCount {
			stream := &repeatingStream{encoded: malformed, onReceive: func() error { return nil }}
			require.Error(t, target.receiveMessages(t.Context(), source, stream))
		}
		chargedBytes := (streamCount-1)*api.EstimateMemory(len(malformed), api.MaxMessageFields) - maxQueuedBytes
		require.InEpsilon(t, float64(chargedBytes)/maxBytesPerSecond, time.Since(start).Seconds(), 0.05)
	})
}
