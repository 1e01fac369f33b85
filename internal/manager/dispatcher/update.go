package dispatcher

import (
	"bytes"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/dispatcher/pacer"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// sendAssignmentUpdate adds the worker's assignment update in committed to response, and sends it. The caller holds
// sendMutex.
func (d *Dispatcher) sendAssignmentUpdate(
	kind pacer.Kind, worker *workerStream, committed *statestore.Committed, response *workerpb.WorkerResponse,
) {
	// The tasks of a stream's first assignment update are mostly running already.
	isFirst := worker.sentSpecs == nil
	if !isFirst {
		response.Shares = d.openSharesOfNewTasks(worker, committed)
	}
	response.AssignmentUpdate = worker.buildAssignmentUpdate(committed)
	wholeSize := response.SizeVT()
	worker.deltaBase.Compress(response)
	size := response.SizeVT()
	switch {
	case isFirst || response.Heartbeat != nil:
		// The worker has caused the update, by a reconnection or a read. The whole size stands for the time to build it.
		d.chargeResponse(worker, wholeSize)
	case size >= minChargedPushBytes:
		// Heartbeat replies wait behind the updates that the worker has not read.
		d.chargeResponse(worker, size)
	}
	response.Probe = d.pacer.RecordSend(kind, worker.index, size)
	worker.stream.Send(response)
	d.config.Metrics.AssignmentBytes.Add(float64(size))
}

func (d *Dispatcher) chargeResponse(worker *workerStream, size int) {
	delay := d.resources.responseBytes.Charge(worker.stream.PeerKey(), float64(size), time.Now())
	if delay > 0 {
		d.pausePushes(worker, delay)
	}
}

// canReceiveAssignment reports whether committed is of the stream's epoch and still has the worker at its index.
func (w *workerStream) canReceiveAssignment(committed *statestore.Committed) bool {
	return committed.CanServeReads() && committed.Checkpoint.Epoch == w.epoch && w.isMemberOf(committed.State)
}

// isMemberOf reports whether cluster has the worker's key at its index.
func (w *workerStream) isMemberOf(cluster *state.State) bool {
	key := w.stream.PeerKey()
	return bytes.Equal(cluster.Fleet().GetWorkerSpec(w.index).GetKey(), key[:])
}

// buildAssignmentUpdate returns the worker's assignment update in committed. The caller holds sendMutex until it has
// sent the assignment update.
func (w *workerStream) buildAssignmentUpdate(committed *statestore.Committed) *workerpb.AssignmentUpdate {
	fleet, update := committed.State.Fleet(), &workerpb.AssignmentUpdate{Certificate: committed.Certificate}
	update.Assignment, update.Path = fleet.EncodeAssignment(w.index)
	unsentSpecs := w.sentSpecs.applyAssignment(func(yield func(uint64, *certificate.Hash) bool) {
		for taskID, hash := range fleet.ListAssignedTasks(w.index) {
			if w.lastTaskID = max(w.lastTaskID, taskID); !yield(taskID, hash) {
				return
			}
		}
	}, w.lastStartedTaskID)
	update.Specs = fleet.ListTaskSpecs(w.index, unsentSpecs)
	if changeCounter := fleet.GetChangeCounter(w.index); update.Assignment != nil && changeCounter != w.sentChangeCounter {
		w.previousChangeCounter, w.sentChangeCounter = w.sentChangeCounter, changeCounter
	}
	return update
}
