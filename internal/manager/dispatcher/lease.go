package dispatcher

import (
	"github.com/quorate/quorate/internal/manager/dispatcher/pacer"
	"github.com/quorate/quorate/internal/wire/trunk"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// confirmLease overwrites reply, or returns false unless IsCurrent holds. If the epoch alone sufficed, a faulty manager could keep
// two certificates to itself, and deliver the older assignment update at any later time.
func (d *Dispatcher) confirmLease(worker *workerStream, heartbeat *workerpb.Heartbeat, reply *workerpb.HeartbeatReply) bool {
	if !d.config.Freshness.IsCurrent(worker.epoch) {
		return false
	}
	committed := d.config.States.GetLatest().State
	*reply = workerpb.HeartbeatReply{
		Number:        heartbeat.Number,
		Epoch:         worker.epoch,
		ChangeCounter: committed.Fleet().GetChangeCounter(worker.index),
		ClockMs:       d.config.Now().UnixMilli(),
		FeatureLevel:  committed.ActiveFeatureLevel(),

		IsOrchestrationPaused: committed.IsOrchestrationPaused(),
		RevokedAdministrators: d.ListRevokedAdministrators(),
		RevokedLogReaders:     d.logReaders.listRevoked(committed),
	}
	return true
}

func (d *Dispatcher) sendHeartbeatReply(worker *workerStream, heartbeat *workerpb.Heartbeat) {
	response := replyPool.Get().(*pooledReply)
	if d.confirmLease(worker, heartbeat, &response.reply) {
		response.message.Heartbeat = &response.reply
		worker.stream.Send(&response.message)
	}
	// Any other sender may be a wrapper that keeps the message, in order to delay it.
	if _, isOnTrunk := worker.stream.(*trunk.Stream); isOnTrunk {
		replyPool.Put(response)
	}
}

func (d *Dispatcher) sendReadResponse(worker *workerStream, heartbeat *workerpb.Heartbeat) {
	worker.sendMutex.Lock()
	defer worker.sendMutex.Unlock()
	// The latest state is loaded under the lock, so that assignment updates on a stream never go back.
	committed := d.config.States.GetLatest()
	if reply := new(workerpb.HeartbeatReply); d.confirmLease(worker, heartbeat, reply) && worker.canReceiveAssignment(committed) {
		d.sendAssignmentUpdate(pacer.KindResponse, worker, committed, &workerpb.WorkerResponse{
			Heartbeat: reply, StartedTaskIds: committed.State.Fleet().ListStartedTasks(worker.index, worker.lastStartedTaskID),
		})
		d.config.Metrics.AssignmentReads.Inc()
	}
}
