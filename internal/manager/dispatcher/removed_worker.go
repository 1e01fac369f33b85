package dispatcher

import (
	"context"
	"math"

	"github.com/quorate/quorate/internal/manager/witness"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// serveRemovedWorker responds to each heartbeat of a removed worker with its final assignment, which it verifies like any
// other. The worker's key can otherwise only confirm that its tasks have stopped, and the stream ends after removedWorkerStreamDuration.
func (d *Dispatcher) serveRemovedWorker(ctx context.Context, receiver *workerReceiver, epoch uint64) error {
	stream := receiver.stream
	ctx, cancel := context.WithTimeout(ctx, removedWorkerStreamDuration)
	defer cancel()
	context.AfterFunc(ctx, stream.Close)
	removed := witness.NewRemovedWorker(stream.PeerKey())
	for {
		cost := removedWorkerMessageTime + receiver.takeCost()
		err := d.resources.processingTime.ChargeAndWait(ctx, stream.PeerKey(), float64(cost))
		if err != nil {
			return err
		}
		request, err := receiver.receiveRequest()
		if err != nil {
			return err
		}
		if request.Volumes != nil {
			if err := d.verifyStoreKey(receiver, request.Volumes); err != nil {
				return err
			}
		}
		if err := d.config.Witness.RecordStatusOfRemovedWorker(removed, request.Status, receiver.storeKey); err != nil {
			return err
		}
		committed := d.config.States.GetLatest()
		if request.Heartbeat == nil && !request.Agent.GetIsDisplaced() || !committed.CanServeReads() || committed.Checkpoint.Epoch != epoch || !d.config.Freshness.IsCurrent(epoch) {
			continue
		}
		if assignment, path := committed.State.Fleet().GetFinalAssignment(stream.PeerKey()); assignment != nil {
			stream.Send(&workerpb.WorkerResponse{
				AssignmentUpdate: &workerpb.AssignmentUpdate{Assignment: assignment, Path: path, Certificate: committed.Certificate},
				Heartbeat: &workerpb.HeartbeatReply{
					Number: request.Heartbeat.GetNumber(), Epoch: epoch, ChangeCounter: math.MaxUint64, ClockMs: d.config.Now().UnixMilli(),
					FeatureLevel: committed.State.ActiveFeatureLevel(),
				},
			})
		}
	}
}
