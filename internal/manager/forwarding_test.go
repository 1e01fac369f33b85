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
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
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

// connectViewer adds the viewer name, and returns a function that sends its commands of one step.
func connectViewer(t *testing.T, cluster *testcluster.Cluster, name string) (sendCommands func(step, leader int)) {
	key := certificate.GenerateKey()
	publicKey, clusterID := key.Public(), cluster.Trust.ClusterID()
	viewer := &api.Operator{Name: name, Key: publicKey[:], Role: api.Role_ROLE_VIEWER}
	cluster.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: viewer}})
	// The fourth manager may not have committed the viewer yet.
	time.Sleep(time.Second)
	var streams []transport.Stream
	for _, member := range cluster.Managers {
		stream := lo.Must(link.Dial(t.Context(), cluster.NewNetwork(), transport.ChannelClient, key, cluster.Trust, member.Identity))
		t.Cleanup(stream.Close)
		go func() {
			for err := error(nil); err == nil; {
				err = stream.Receive(&api.ClientResponse{})
			}
		}()
		streams = append(streams, stream)
	}
	signCommand := func(sessionName string, argumentCount int) *api.ClientRequest {
		operation := newDeployOperation(1)
		operation.GetDeployService().Spec.Task.Command = make([]string, argumentCount)
		signed := certificate.SignCommand(key, &api.Command{
			ClusterId: clusterID[:], SignerKey: publicKey[:], SessionId: fmt.Appendf(nil, "%*s", state.SessionIDSize, sessionName),
			Sequence: 1, SessionExpiresAtMs: time.Now().Add(2 * time.Second).UnixMilli(), Operations: []*api.Operation{operation},
		})
		return &api.ClientRequest{Commands: []*api.SignedCommand{signed}}
	}
	return func(step, leader int) {
		// The leader gets a small rival of the expensive command, which thus never commits and uses no byte budget.
		streams[leader].Send(signCommand(fmt.Sprint(step), 0))
		expensive := signCommand(fmt.Sprint(step), 3900)
		for index, stream := range streams {
			if index != leader {
				stream.Send(expensive)
			}
			if index != leader && step%50 == 0 {
				stream.Send(signCommand(fmt.Sprint(step, "-", index), 0))
			}
		}
	}
}

// A viewer sends the followers expensive commands to forward. If that exceeded their share at the leader, the leader
// would drop the small commands for which they time it.
func TestViewerCannotMakeFollowersComplainAboutTheLeader(t *testing.T) {
	// The share of one viewer is too small to exhaust that of a follower at the leader within 2 s.
	for viewerCount, stepCount := range map[int]int{1: 2000, 3: 700} {
		runVirtualSubtest(t, fmt.Sprint("viewers=", viewerCount), func(t *testing.T, start testcluster.StartFunc) {
			addLatency := func(_ int, network transport.Network) transport.Network {
				return hookedNetwork{network, func(stream transport.Stream) transport.Stream { return &latencyStream{Stream: stream} }}
			}
			complaints := &complaintCounter{}
			cluster := start(testcluster.Options{WrapNetwork: addLatency, Logger: slog.New(complaints)})
			senders := lo.Times(viewerCount, func(index int) func(int, int) { return connectViewer(t, cluster, fmt.Sprint("viewer-", index)) })
			complaints.count.Store(0)
			leader := peerpb.GetLeader(cluster.Managers[0].GetStatus().View)
			for step := range stepCount {
				for _, sendCommands := range senders {
					sendCommands(step, leader)
				}
				time.Sleep(time.Millisecond)
			}
			require.Zero(t, complaints.count.Load())
			require.Zero(t, complaints.throttledPeerCount.Load(), "a manager dropped forwarded commands")
		})
	}
}
