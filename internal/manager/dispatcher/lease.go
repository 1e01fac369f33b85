package dispatcher

import (
	"github.com/quorate/quorate/internal/manager/dispatcher/pacer"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// confirmLease returns nil unless IsCurrent holds. If the epoch alone sufficed, a faulty manager could keep two
// certificates to itself, and deliver the older assignment update at any later time.
func (d *Dispatcher) confirmLease(worker *workerStream, heartbeat *workerpb.Heartbeat) *workerpb.HeartbeatReply {
	if !d.config.Freshness.IsCurrent(worker.epoch) {
		return nil
	}
	committed := d.config.States.GetLatest().State
	return &workerpb.HeartbeatReply{
		Number:        heartbeat.Number,
		Epoch:         worker.epoch,
		ChangeCounter: committed.Fleet().GetChangeCounter(worker.index),
		ClockMs:       d.config.Now().UnixMilli(),
		FeatureLevel:  committed.ActiveFeatureLevel(),

		IsOrchestrationPaused: committed.IsOrchestrationPaused(),
		RevokedAdministrators: d.ListRevokedAdministrators(),
		RevokedLogReaders:     d.logReaders.listRevoked(committed),
	}
}

func (d *Dispatcher) sendReadResponse(worker *workerStream, heartbeat *workerpb.Heartbeat) {
	worker.sendMutex.Lock()
	defer worker.sendMutex.Unlock()
	// The latest state is loaded under the lock, so that assignment updates on a stream never go back.
	committed := d.config.States.GetLatest()
	if reply := d.confirmLease(worker, heartbeat); reply != nil && worker.canReceiveAssignment(committed) {
		d.sendAssignmentUpdate(pacer.KindResponse, worker, committed, &workerpb.WorkerResponse{
			Heartbeat: reply, StartedTaskIds: committed.State.Fleet().ListStartedTasks(worker.index, worker.lastStartedTaskID),
		})
		d.config.Metrics.AssignmentReads.Inc()
	}
}
