package dispatcher

import (
	"math"

	"github.com/quorate/quorate/internal/wire/workerpb"
)

// serveRemovedWorker responds to a heartbeat of a removed worker with its final assignment, which it verifies like any
// other. The worker's key can do nothing else.
func (d *Dispatcher) serveRemovedWorker(worker *workerStream, request *workerpb.WorkerRequest) {
	committed, epoch := d.config.States.GetLatest(), worker.epoch
	if request.Heartbeat == nil || !committed.CanServeReads() || committed.Checkpoint.Epoch != epoch || !d.config.Freshness.IsCurrent(epoch) {
		return
	}
	if assignment, path := committed.State.Fleet().GetFinalAssignment(worker.stream.PeerKey()); assignment != nil {
		worker.stream.Send(&workerpb.WorkerResponse{
			AssignmentUpdate: &workerpb.AssignmentUpdate{Assignment: assignment, Path: path, Certificate: committed.Certificate},
			Heartbeat: &workerpb.HeartbeatReply{
				Number: request.Heartbeat.Number, Epoch: epoch, ChangeCounter: math.MaxUint64, ClockMs: d.config.Now().UnixMilli(),
			},
		})
	}
}
