//go:build !race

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
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// complaintCounter is a log handler that counts the complaints about leaders.
type complaintCounter struct{ count atomic.Int64 }

func (*complaintCounter) Enabled(context.Context, slog.Level) bool { return true }
func (c *complaintCounter) WithAttrs([]slog.Attr) slog.Handler     { return c }
func (c *complaintCounter) WithGroup(string) slog.Handler          { return c }
func (c *complaintCounter) Handle(_ context.Context, record slog.Record) error {
	if record.Message == "complained about the leader" {
		c.count.Add(1)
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

// viewerAttack is a cluster with a viewer's stream to each manager.
type viewerAttack struct {
	streams []transport.Stream
	leader  int
	// signCommand completes command as the first of the session with sessionName.
	signCommand func(sessionName string, command *api.Command) *api.ClientRequest
}

// expectNoComplaint runs attack in virtual time, and fails the test if a manager complains about a leader.
// reportStagger is the time between the starts of two managers, and so between their clock reports.
func expectNoComplaint(t *testing.T, reportStagger time.Duration, attack func(viewerAttack)) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		addLatency := func(_ int, network transport.Network) transport.Network {
			return hookedNetwork{network, func(stream transport.Stream) transport.Stream { return &latencyStream{Stream: stream} }}
		}
		complaints := &complaintCounter{}
		staggerStart := func(int, *manager.Config) { time.Sleep(reportStagger) }
		cluster := start(testcluster.Options{WrapNetwork: addLatency, ConfigureManager: staggerStart, Logger: slog.New(complaints)})
		key := certificate.GenerateKey()
		publicKey, clusterID := key.Public(), cluster.Trust.ClusterID()
		viewer := &api.Operator{Name: "viewer", Key: publicKey[:], Role: api.Role_ROLE_VIEWER}
		cluster.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: viewer}})
		// The fourth manager may not have committed the viewer yet.
		time.Sleep(time.Second)
		var streams []transport.Stream
		for _, member := range cluster.Managers {
			stream := lo.Must(link.Dial(t.Context(), cluster.NewNetwork(), transport.ChannelClient, key, cluster.Trust, member.Identity))
			defer stream.Close()
			go func() {
				for err := error(nil); err == nil; {
					err = stream.Receive(&api.ClientResponse{})
				}
			}()
			streams = append(streams, stream)
		}
		signCommand := func(sessionName string, command *api.Command) *api.ClientRequest {
			command.ClusterId, command.SignerKey = clusterID[:], publicKey[:]
			command.SessionId, command.Sequence = fmt.Appendf(nil, "%*s", state.SessionIDSize, sessionName), 1
			command.SessionExpiresAtMs = time.Now().Add(2 * time.Second).UnixMilli()
			return &api.ClientRequest{Commands: []*api.SignedCommand{certificate.SignCommand(key, command)}}
		}
		complaints.count.Store(0)
		attack(viewerAttack{streams, peerpb.GetLeader(cluster.Managers[0].GetStatus().View), signCommand})
		require.Zero(t, complaints.count.Load())
	})
}

// A viewer sends the followers expensive commands to forward. If that exceeded their share at the leader, the leader
// would drop the small commands for which they time it.
func TestViewerCannotMakeFollowersComplainAboutTheLeader(t *testing.T) {
	expectNoComplaint(t, 0, func(attack viewerAttack) {
		signDeploy := func(sessionName string, argumentCount int) *api.ClientRequest {
			operation := newDeployOperation(1)
			operation.GetDeployService().Spec.Task.Command = make([]string, argumentCount)
			return attack.signCommand(sessionName, &api.Command{Operations: []*api.Operation{operation}})
		}
		for step := range 2000 {
			// The leader gets a small rival of the expensive command, which thus never commits and uses no byte budget.
			attack.streams[attack.leader].Send(signDeploy(fmt.Sprint(step), 0))
			expensive := signDeploy(fmt.Sprint(step), 3900)
			for index, stream := range attack.streams {
				if index != attack.leader {
					stream.Send(expensive)
				}
				if index != attack.leader && step%50 == 0 {
					stream.Send(signDeploy(fmt.Sprint(step, "-", index), 0))
				}
			}
			time.Sleep(time.Millisecond)
		}
	})
}

// The leader gets a rival just before the forwarded command, and the rival's deadline passes before the next block.
func TestExpiringRivalDoesNotMakeFollowersComplainAboutTheLeader(t *testing.T) {
	const reportStagger = 10 * time.Millisecond
	expectNoComplaint(t, reportStagger, func(attack viewerAttack) {
		for step := range 300 {
			timed := attack.signCommand(fmt.Sprint(step), &api.Command{})
			// The pool adds the time between two managers' clock reports to a deadline.
			rival := attack.signCommand(fmt.Sprint(step), &api.Command{DeadlineAtMs: time.Now().Add(11*time.Millisecond - reportStagger).UnixMilli()})
			for index, stream := range attack.streams {
				if index != attack.leader {
					stream.Send(timed)
				}
			}
			time.AfterFunc(9900*time.Microsecond, func() { attack.streams[attack.leader].Send(rival) })
			time.Sleep(1300 * time.Microsecond)
		}
		time.Sleep(200 * time.Millisecond)
	})
}
