package dispatcher

import (
	"context"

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

		RevokedAdministrators: d.listRevokedAdministrators(),
		RevokedLogReaders:     d.logReaders.listRevoked(committed),
	}
}

// serveAssignmentRead performs the read wait, and then waits for the pacer. Meanwhile a newer read of the same worker
// replaces heartbeat, so a worker has one position in the pacer's queue, and gets the response that is valid longest.
func (d *Dispatcher) serveAssignmentRead(ctx context.Context, worker *workerStream, heartbeat *workerpb.Heartbeat) {
	// After a reconfiguration, the whole fleet reads before the new epoch's first commit. A retry would come much later.
	if !d.config.GetStatus().Ready {
		if worker.earlyRead.Swap(heartbeat) != nil {
			return
		}
		d.config.Freshness.WaitUntilReady(ctx)
		heartbeat = worker.earlyRead.Swap(nil)
	}
	if _, err := d.config.Freshness.WaitForRead(ctx); err != nil || worker.queuedRead.Swap(heartbeat) != nil {
		return
	}
	// sendAssignmentUpdate charges the response.
	err := d.resources.responseBytes.ChargeAndWait(ctx, worker.stream.PeerKey(), 0)
	if err != nil || !d.pacer.Admit(ctx, pacer.KindResponse, func() { d.sendReadResponse(worker, worker.queuedRead.Swap(nil)) }) {
		worker.queuedRead.Store(nil)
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
