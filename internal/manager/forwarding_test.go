package manager_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// complaintCounter is a log handler that counts the complaints about leaders, and the warnings that a peer has forwarded
// more than its share.
type complaintCounter struct{ count, throttledPeerCount atomic.Int64 }

func (*complaintCounter) Enabled(context.Context, slog.Level) bool { return true }
func (c *complaintCounter) WithAttrs([]slog.Attr) slog.Handler     { return c }
func (c *complaintCounter) WithGroup(string) slog.Handler          { return c }
func (c *complaintCounter) Handle(_ context.Context, record slog.Record) error {
	if record.Message == "complained about the leader" {
		c.count.Add(1)
	}
	for attribute := range record.Attrs {
		if attribute.Equal(slog.String("resource", "peer_commands")) {
			c.throttledPeerCount.Add(1)
		}
	}
	return nil
}

// latencyStream delays each message between managers by 10 ms, in order.
type latencyStream struct {
	transport.Stream
	mutex  sync.Mutex
	queued []*peerpb.PeerMessage
}

func (s *latencyStream) Send(message api.Message) {
	peerMessage, isPeerMessage := message.(*peerpb.PeerMessage)
	if !isPeerMessage {
		s.Stream.Send(message)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queued = append(s.queued, peerMessage.CloneVT())
	time.AfterFunc(10*time.Millisecond, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.Stream.Send(s.queued[0])
		s.queued = s.queued[1:]
	})
}

// A viewer sends the followers expensive commands to forward. If that exceeded their share at the leader, the leader
// would drop the small commands for which they time it.
// It takes minutes under the race detector.
//
//test:norace
func TestViewerCannotMakeFollowersComplainAboutTheLeader(t *testing.T) {
	// The share of one viewer is too small to exhaust that of a follower at the leader within 2 s.
	for viewerCount, stepCount := range map[int]int{1: 2000, 3: 700} {
		runVirtualSubtest(t, fmt.Sprint("viewers=", viewerCount), func(t *testing.T, start testcluster.StartFunc) {
			addLatency := func(_ int, network transport.Network) transport.Network {
				return hookedNetwork{network, func(stream transport.Stream) transport.Stream { return &latencyStream{Stream: stream} }}
			}
			complaints := &complaintCounter{}
			cluster := start(testcluster.Options{WrapNetwork: addLatency, Logger: slog.New(complaints)})
			viewers := lo.Times(viewerCount, func(index int) *testcluster.ConflictingViewer {
				return cluster.AddConflictingViewer(fmt.Sprint("viewer-", index))
			})
			complaints.count.Store(0)
			leader := peerpb.GetLeader(cluster.Managers[0].GetStatus().View)
			for step := range stepCount {
				for _, viewer := range viewers {
					viewer.SendCommands(step, leader)
				}
				time.Sleep(time.Millisecond)
			}
			require.Zero(t, complaints.count.Load())
			require.Zero(t, complaints.throttledPeerCount.Load(), "a manager dropped forwarded commands")
		})
	}
}
