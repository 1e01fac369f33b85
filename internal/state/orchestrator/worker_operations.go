package orchestrator

import (
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// AddWorker enrols a worker, and returns its index: the lowest free one.
func (o *Orchestrator) AddWorker(commandID certificate.Hash, workerSpec *api.WorkerSpec) (index uint32, err error) {
	workerSpec, err = spec.NormalizeWorker(workerSpec)
	if err != nil {
		return 0, rejection.WrapInvalid(err)
	}
	if o.store.WorkersByName.Has(workerSpec.GetName()) {
		return 0, rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "worker %q already exists", workerSpec.GetName())
	}
	if other, found := o.store.WorkersByKey.Get(string(workerSpec.GetKey())); found {
		return 0, rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "the key of worker %q already belongs to worker %q",
			workerSpec.GetName(), o.store.Workers.Get(other).Spec.GetName())
	}
	if err := o.store.CheckKeyPrefix(workerSpec); err != nil {
		return 0, err
	}
	if err := o.store.CheckWorkerQuota(); err != nil {
		return 0, err
	}
	if err := o.checkTotalReplicas(o.store.GlobalServices.Count()); err != nil {
		return 0, err
	}
	index = o.store.AllocateWorkerIndex()
	o.store.InsertWorker(index, store.WorkerStatus{
		Spec: workerSpec, ReconcileCause: o.acceptCommand(commandID), Relabeled: true, HasIndexMAC: o.store.NeedsIndexMAC(workerSpec),
	})
	o.work.foregroundWorkers = append(o.work.foregroundWorkers, index)
	o.leaveOutgrownFullMesh(workerSpec.GetRuntime() == api.Runtime_RUNTIME_CONTAINER && o.store.WorkerSets.CountContainerWorkers()%store.MaxFullMeshWorkers == 1)
	// The key of a removed worker can return once the cluster has forgotten its removal.
	o.store.Block.HasAffinityChange = true
	return index, nil
}

// UpdateWorker drains, pauses, activates or relabels a worker.
func (o *Orchestrator) UpdateWorker(commandID certificate.Hash, operation *api.UpdateWorker) error {
	w, err := o.store.FindWorkerByName(operation.GetName())
	if err != nil {
		return err
	}
	next := w.WorkerStatus
	if operation.Availability != nil {
		next.Availability = operation.GetAvailability()
		if err := spec.ValidateAvailability(next.Availability); err != nil {
			return rejection.WrapInvalid(err)
		}
	}
	if len(operation.GetAddLabels())+len(operation.GetRemoveLabels()) > 0 {
		if next.Spec, err = relabelWorker(w.Spec, operation); err != nil {
			return err
		}
		next.Relabeled = true
	}
	if operation.Gpus != nil && operation.GetGpus() != w.Spec.GetGpus() {
		if next.Spec, err = setGPUCount(w, next.Spec, operation.GetGpus()); err != nil {
			return err
		}
		next.Relabeled = true
	}
	// Draining a down worker is the operator's way to evict it in spite of the rate limit and the pause.
	next.Evicted = next.Evicted || next.Down && next.IsDraining()
	if next == w.WorkerStatus {
		return nil
	}
	o.workers.rules.recordCommandCause(w, &next, o.acceptCommand(commandID))
	o.store.SetWorkerStatus(o.store.EditWorker(w.Index), next)
	o.work.foregroundWorkers = append(o.work.foregroundWorkers, w.Index)
	return nil
}

func relabelWorker(current *api.WorkerSpec, operation *api.UpdateWorker) (*api.WorkerSpec, error) {
	added, err := spec.NormalizeLabels(operation.GetAddLabels())
	if err != nil {
		return nil, rejection.WrapInvalid(err)
	}
	next := current.CloneVT()
	deleteLabel := func(key string) (found bool) {
		count := len(next.Labels)
		next.Labels = slices.DeleteFunc(next.Labels, func(label *api.Label) bool { return label.GetKey() == key })
		return len(next.Labels) < count
	}
	for _, key := range operation.GetRemoveLabels() {
		if !deleteLabel(key) {
			return nil, rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "worker %q has no label %s", current.GetName(), spec.Quote(key))
		}
	}
	for _, label := range added {
		deleteLabel(label.GetKey())
	}
	next.Labels = append(next.Labels, added...)
	next, err = spec.NormalizeWorker(next)
	return next, rejection.WrapInvalid(err)
}

// RemoveWorker deletes a worker and replaces its tasks. It returns the freed index, which a later worker may get.
func (o *Orchestrator) RemoveWorker(commandID certificate.Hash, operation *api.RemoveWorker) (index uint32, err error) {
	w, err := o.store.FindWorkerByName(operation.GetName())
	if err != nil {
		return 0, err
	}
	// A removal stops all tasks at once, whatever their disruption budgets.
	if !operation.GetForce() && !w.Down && w.Tasks.Len() > 0 {
		return 0, rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
			"worker %q is up and has %d tasks; drain it and wait for them to stop, or force the removal", w.Spec.GetName(), w.Tasks.Len())
	}
	if o.store.Catalog.IsMigrating && w.Tasks.Len() > 0 {
		// The fences follow from the mounts of the tasks, which the raise has yet to set.
		return 0, rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "%s; repeat the command", o.store.Catalog.ExplainFreeze())
	}
	cause, hadOutgrownFullMesh := o.acceptCommand(commandID), o.store.HasOutgrownFullMesh()
	w = o.store.EditWorker(w.Index)
	o.replicas.rules.recordWorkerRemoval(w)
	o.volumes.removeWorkerTasks(w, operation.GetForce(), cause)
	for serviceIndex := range o.store.GlobalServices.All() {
		if o.store.Services.Get(serviceIndex).GetSlot(w.Index+1) != nil {
			o.tasks.removeSlotAndSchedule(o.store.EditService(serviceIndex), w.Index+1, cause)
		}
	}
	o.store.DropReservationsOf(w)
	o.store.MarkAssignmentChanged(w)
	o.store.RecordRemoval(w)
	o.store.SetWorkerStatus(w, store.WorkerStatus{})
	o.rules.finishTunnelUpgrade()
	o.leaveOutgrownFullMesh(!hadOutgrownFullMesh)
	o.store.Block.HasAffinityChange = true
	return w.Index, nil
}

// ReleaseRemovedWorker ends the fences of the removed worker that operation names, unless it is forced or a worker has
// that name again. It reports whether it has ended any.
func (o *Orchestrator) ReleaseRemovedWorker(operation *api.RemoveWorker) bool {
	return !operation.GetForce() && !o.store.WorkersByName.Has(operation.GetName()) && o.volumes.releaseRemovedWorker(operation.GetName())
}

// SetWorkerDown stops placing tasks on a worker, and queues it for eviction after EvictionDelayMs. It ignores an
// unknown or down worker.
func (o *Orchestrator) SetWorkerDown(index uint32) {
	w := o.store.Workers.Get(index)
	if w == nil || w.Down {
		return
	}
	wasPaused := o.store.AreEvictionsPaused()
	o.store.SetWorkerStatus(o.store.EditWorker(index), o.workers.rules.makeDownStatus(w))
	o.effects.emitEvent("worker.down", w.Spec.GetName(), "")
	if !wasPaused && o.store.AreEvictionsPaused() {
		o.effects.emitEvent("evictions.paused", "", fmt.Sprintf("%d of %d workers are down", o.store.Totals.DownWorkers, o.store.Workers.Len()))
	}
}

// SetWorkerUp reverses SetWorkerDown. The worker keeps each task whose replacement is not running yet.
func (o *Orchestrator) SetWorkerUp(index uint32) {
	w := o.store.Workers.Get(index)
	if w == nil || !w.Down {
		return
	}
	o.workers.recordReturn(w)
	o.store.SetWorkerStatus(o.store.EditWorker(index), o.workers.rules.makeUpStatus(w))
	o.effects.emitEvent("worker.up", w.Spec.GetName(), "")
}

// makeDownStatus returns the status of w after it has gone down in this block.
func (c currentWorkerRules) makeDownStatus(w *store.Worker) store.WorkerStatus {
	next := w.WorkerStatus
	next.Down, next.DownAtMs, next.EvictionClockMs = true, c.store.TimeMs, c.store.ClockMs+store.EvictionDelayMs
	if next.ReconcileCause == nil {
		next.ReconcileCause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_DOWN, Worker: w.Spec.GetName()}
	}
	return next
}

// makeUpStatus returns the status of w after it has returned in this block.
func (c currentWorkerRules) makeUpStatus(w *store.Worker) store.WorkerStatus {
	next := w.WorkerStatus
	next.Down, next.Evicted, next.EvictionClockMs, next.DownAtMs, next.ReturnClockMs = false, false, 0, 0, c.store.ClockMs
	if next.ReconcileCause == nil {
		next.ReconcileCause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_UP, Worker: w.Spec.GetName()}
	}
	return next
}
