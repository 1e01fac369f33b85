package fleet

import (
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/spec"
)

// AddWorker enrols a worker, and returns its index: the lowest free one.
func (f *Fleet) AddWorker(commandID certificate.Hash, workerSpec *api.WorkerSpec) (index uint32, err error) {
	workerSpec, err = spec.NormalizeWorker(workerSpec)
	if err != nil {
		return 0, rejectInvalid(err)
	}
	if f.workersByName.Has(workerSpec.GetName()) {
		return 0, reject(api.ResultCode_RESULT_CODE_CONFLICT, "worker %q already exists", workerSpec.GetName())
	}
	if other, found := f.workersByKey.Get(string(workerSpec.GetKey())); found {
		return 0, reject(api.ResultCode_RESULT_CODE_CONFLICT, "the key of worker %q already belongs to worker %q",
			workerSpec.GetName(), f.workers.Get(other).spec.GetName())
	}
	if f.workers.Len() >= MaxWorkers {
		return 0, reject(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "the cluster has reached its quota of %d workers", MaxWorkers)
	}
	if err := f.checkTotalReplicas(f.globalServices.Count()); err != nil {
		return 0, err
	}
	index = f.workers.FindFreeIndex()
	f.insertWorker(index, workerStatus{spec: workerSpec, reviewCause: f.acceptCommand(commandID), relabeled: true})
	f.block.foregroundWorkers = append(f.block.foregroundWorkers, index)
	return index, nil
}

// UpdateWorker drains, pauses, activates or relabels a worker.
func (f *Fleet) UpdateWorker(commandID certificate.Hash, operation *api.UpdateWorker) error {
	w, err := f.findWorkerByName(operation.GetName())
	if err != nil {
		return err
	}
	next := w.workerStatus
	if operation.Availability != nil {
		next.availability = operation.GetAvailability()
		if err := spec.ValidateAvailability(next.availability); err != nil {
			return rejectInvalid(err)
		}
	}
	if len(operation.GetAddLabels())+len(operation.GetRemoveLabels()) > 0 {
		if next.spec, err = relabelWorker(w.spec, operation); err != nil {
			return err
		}
		next.relabeled = true
	}
	// Draining a down worker is the operator's way to evict it in spite of the rate limit and the pause.
	next.evicted = next.evicted || next.down && next.isDraining()
	if next == w.workerStatus {
		return nil
	}
	// An eviction that waits for its review keeps its cause: a later command does not undo it.
	if cause := f.acceptCommand(commandID); !w.evicted || w.reviewCause == nil {
		next.reviewCause = cause
	}
	f.setWorkerStatus(f.editWorker(w.index), next)
	f.block.foregroundWorkers = append(f.block.foregroundWorkers, w.index)
	return nil
}

func relabelWorker(current *api.WorkerSpec, operation *api.UpdateWorker) (*api.WorkerSpec, error) {
	added, err := NormalizeLabels(operation.GetAddLabels())
	if err != nil {
		return nil, err
	}
	next := current.CloneVT()
	deleteLabel := func(key string) (found bool) {
		count := len(next.Labels)
		next.Labels = slices.DeleteFunc(next.Labels, func(label *api.Label) bool { return label.GetKey() == key })
		return len(next.Labels) < count
	}
	for _, key := range operation.GetRemoveLabels() {
		if !deleteLabel(key) {
			return nil, reject(api.ResultCode_RESULT_CODE_NOT_FOUND, "worker %q has no label %s", current.GetName(), spec.Quote(key))
		}
	}
	for _, label := range added {
		deleteLabel(label.GetKey())
	}
	next.Labels = append(next.Labels, added...)
	next, err = spec.NormalizeWorker(next)
	return next, rejectInvalid(err)
}

// RemoveWorker deletes a worker and replaces its tasks. It returns the freed index, which a later worker may get.
func (f *Fleet) RemoveWorker(commandID certificate.Hash, operation *api.RemoveWorker) (index uint32, err error) {
	w, err := f.findWorkerByName(operation.GetName())
	if err != nil {
		return 0, err
	}
	// A removal stops all tasks at once, whatever their disruption budgets.
	if !operation.GetForce() && !w.down && len(w.tasks) > 0 {
		return 0, reject(api.ResultCode_RESULT_CODE_CONFLICT,
			"worker %q is up and has %d tasks; drain it and wait for them to stop, or force the removal", w.spec.GetName(), len(w.tasks))
	}
	cause := f.acceptCommand(commandID)
	w = f.editWorker(w.index)
	for _, t := range slices.Clone(w.tasks) {
		if !t.isStopping() {
			f.expelTask(t, cause, api.EndReason_END_REASON_WORKER_REMOVED)
		}
		f.forgetTask(t.id)
	}
	for serviceIndex := range f.globalServices.All() {
		if f.services.Get(serviceIndex).getSlot(w.index+1) != nil {
			f.removeSlotAndSchedule(f.editService(serviceIndex), w.index+1, cause)
		}
	}
	f.markAssignmentChanged(w)
	f.recordRemoval(w)
	f.setWorkerStatus(w, workerStatus{})
	return w.index, nil
}

// SetWorkerDown stops placing tasks on a worker, and queues it for eviction after evictionDelayMs. It ignores an
// unknown or down worker.
func (f *Fleet) SetWorkerDown(index uint32) {
	w := f.workers.Get(index)
	if w == nil || w.down {
		return
	}
	wasPaused := f.areEvictionsPaused()
	next := w.workerStatus
	next.down, next.evictionClockMs = true, f.clockMs+evictionDelayMs
	if next.reviewCause == nil && !f.isLevel1() {
		next.reviewCause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_DOWN, Worker: w.spec.GetName()}
	}
	f.setWorkerStatus(f.editWorker(index), next)
	f.emitEvent("worker.down", w.spec.GetName(), "")
	if !wasPaused && f.areEvictionsPaused() {
		f.emitEvent("evictions.paused", "", fmt.Sprintf("%d of %d workers are down", f.totals.downWorkers, f.workers.Len()))
	}
}

// SetWorkerUp reverses SetWorkerDown. The worker keeps each task whose replacement is not running yet.
func (f *Fleet) SetWorkerUp(index uint32) {
	w := f.workers.Get(index)
	if w == nil || !w.down {
		return
	}
	f.recordReturn(w)
	next := w.workerStatus
	next.down, next.evicted, next.evictionClockMs = false, false, 0
	if next.reviewCause == nil {
		next.reviewCause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_UP, Worker: w.spec.GetName()}
	}
	f.setWorkerStatus(f.editWorker(index), next)
	f.emitEvent("worker.up", w.spec.GetName(), "")
}
