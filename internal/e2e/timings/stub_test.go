package timings

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/delta"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// stubNetwork is a manager's network that also connects stub workers. They need no sockets, of which one process
// cannot open four for each of 20,000 agents.
type stubNetwork struct {
	transport.Network
	// connections receives the stubs to connect.
	connections chan *stubStream
}

func (n *stubNetwork) Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler transport.Handler) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	handlers.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case stream := <-n.connections:
				stream.ctx, stream.cancel = context.WithCancel(ctx)
				handlers.Go(func() {
					defer stream.Close()
					handler(stream.ctx, transport.ChannelWorker, stream)
				})
			}
		}
	})
	return n.Network.Serve(ctx, listener, getKey, handler)
}

// stubStream plays one worker towards one manager. It sends heartbeats, and reports each assigned task as healthy.
type stubStream struct {
	confirmationProbes chan uint64
	key                certificate.PublicKey
	clusterID          certificate.Hash
	ctx                context.Context
	cancel             context.CancelFunc
	// assignment is that of the newest assignment update, which updated announces.
	assignment atomic.Pointer[[]byte]
	updated    chan struct{}
	// The manager sends assignment updates one at a time. probe is the newest one that has not been echoed.
	deltaBase  delta.Base
	probe      atomic.Uint64
	heartbeats *time.Ticker
	// isRegistered is set after the first request, before which a manager pushes no update.
	isRegistered bool
}

func newStubStream(key certificate.PublicKey, clusterID certificate.Hash) *stubStream {
	return &stubStream{key: key, clusterID: clusterID, updated: make(chan struct{}, 1), confirmationProbes: make(chan uint64, 1)}
}

func (s *stubStream) PeerKey() certificate.PublicKey { return s.key }

func (*stubStream) ExportChannelBinding() ([]byte, error) { return nil, net.ErrClosed }

func (s *stubStream) Close() { s.cancel() }

func (s *stubStream) Send(message api.Message) {
	if response, _ := message.(*workerpb.WorkerResponse); response.GetAssignmentUpdate() != nil || response.GetAssignmentDelta() != nil {
		expanded := &workerpb.WorkerResponse{AssignmentUpdate: response.AssignmentUpdate, AssignmentDelta: response.AssignmentDelta}
		lo.Must0(s.deltaBase.Expand(expanded, api.MaxMessageBytes))
		s.assignment.Store(&expanded.AssignmentUpdate.Assignment)
		if response.Probe != 0 {
			s.probe.Store(response.Probe)
		}
		select {
		case s.updated <- struct{}{}:
		default:
		}
	} else if response.GetProbe() != 0 {
		// The echo of the newest probe of Client.ConfirmTasks covers the earlier ones.
		select {
		case <-s.confirmationProbes:
		default:
		}
		select {
		case s.confirmationProbes <- response.Probe:
		default:
		}
	}
}

func (s *stubStream) Receive(message api.Message) error {
	if s.heartbeats == nil {
		s.heartbeats = time.NewTicker(streampb.HeartbeatInterval)
		return message.UnmarshalVT(api.Encode(&streampb.Hello{ProtocolVersion: link.ProtocolVersion, ClusterId: s.clusterID[:]}))
	}
	request := &workerpb.WorkerRequest{Heartbeat: &workerpb.Heartbeat{}}
	if !s.isRegistered {
		s.isRegistered, request.Heartbeat.Read = true, true
		return message.UnmarshalVT(api.Encode(request))
	}
	select {
	case <-s.ctx.Done():
		return net.ErrClosed
	case <-s.heartbeats.C:
	case probe := <-s.confirmationProbes:
		request = &workerpb.WorkerRequest{ProbeReply: probe}
	case <-s.updated:
		var assignment workerpb.Assignment
		if err := assignment.UnmarshalVT(*s.assignment.Load()); err != nil {
			return err
		}
		request.ProbeReply = s.probe.Swap(0)
		request.Status = &workerpb.WorkerStatus{Complete: true, ChangeCounter: assignment.ChangeCounter}
		for _, task := range assignment.Tasks {
			request.Status.StatusUpdates = append(request.Status.StatusUpdates, &statepb.TaskStatusUpdate{TaskId: task.Id, Started: true, Healthy: true})
		}
	}
	return message.UnmarshalVT(api.Encode(request))
}
