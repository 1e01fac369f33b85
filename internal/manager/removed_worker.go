package manager

import (
	"context"
	"math"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// serveRemovedWorker answers each heartbeat of a removed worker with its final assignment, which it verifies like any
// other. The worker's key can do nothing else, and the stream ends after removedWorkerStreamDuration.
func (m *Manager) serveRemovedWorker(ctx context.Context, stream transport.Stream, epoch uint64) error {
	if previous, found := m.removedWorkerStreams.Swap(stream.PeerKey(), &stream); found {
		(*previous.(*transport.Stream)).Close()
	}
	defer m.removedWorkerStreams.CompareAndDelete(stream.PeerKey(), &stream)
	ctx, cancel := context.WithTimeout(ctx, removedWorkerStreamDuration)
	defer cancel()
	context.AfterFunc(ctx, stream.Close)
	for limiter := rate.NewLimiter(removedWorkerMessagesPerSecond, removedWorkerMessagesPerSecond); limiter.Wait(ctx) == nil; {
		request, err := newWorkerReceiver(stream).receiveRequest()
		if err != nil {
			return err
		}
		committed := m.history.getLatest()
		if request.Heartbeat == nil || !committed.canServeReads() || committed.checkpoint.Epoch != epoch || !m.isCurrent(epoch) {
			continue
		}
		if assignment, path := committed.state.Fleet().GetFinalAssignment(stream.PeerKey()); assignment != nil {
			stream.Send(&workerpb.WorkerResponse{
				AssignmentUpdate: &workerpb.AssignmentUpdate{Assignment: assignment, Path: path, Certificate: committed.certificate},
				Heartbeat: &workerpb.HeartbeatReply{
					Number: request.Heartbeat.Number, Epoch: epoch, ChangeCounter: math.MaxUint64, ClockMs: m.config.Now().UnixMilli(),
				},
			})
		}
	}
	return ctx.Err()
}
