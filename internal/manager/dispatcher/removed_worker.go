package dispatcher

import (
	"math"

	"github.com/quorate/quorate/internal/wire/workerpb"
)

// handleRequestOfRemovedWorker responds to a heartbeat with the worker's final assignment, which it verifies like any
// other. The worker's key can otherwise only confirm that its tasks have stopped.
func (s *session) handleRequestOfRemovedWorker(request *workerpb.WorkerRequest) error {
	d, stream, epoch := s.dispatcher, s.worker.stream, s.worker.epoch
	s.unchargedTime += removedWorkerMessageTime
	if request.Volumes != nil {
		if err := s.verifyStoreKey(request.Volumes); err != nil {
			return err
		}
	}
	if err := d.config.Witness.RecordStatusOfRemovedWorker(s.removed, request.Status, s.storeKey); err != nil {
		return err
	}
	committed := d.config.States.GetLatest()
	if request.Heartbeat == nil && !request.Agent.GetIsDisplaced() || !committed.CanServeReads() || committed.Checkpoint.Epoch != epoch || !d.config.Freshness.IsCurrent(epoch) {
		return nil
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
	return nil
}
