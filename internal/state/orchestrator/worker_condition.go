package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// SetWorkerCondition applies a confirmed condition. It ignores an unknown worker. Tasks keep running on a worker whose
// capacity has fallen below their reservations.
func (o *Orchestrator) SetWorkerCondition(condition *statepb.WorkerCondition) {
	if condition.GetHasStopped() {
		o.volumes.confirmWorkerStop(condition.GetWorkerKey())
		return
	}
	index, found := o.store.WorkersByKey.Get(string(condition.GetWorkerKey()))
	if !found || !o.store.NeedsCondition(index, condition) {
		return
	}
	defer o.effects.attributeEvents(len(o.effects.events), index)
	w, hadOutgrownFullMesh := o.store.EditWorker(index), o.store.HasOutgrownFullMesh()
	next, name := o.store.ApplyCondition(w, condition), w.Spec.GetName()
	next.Relabeled = next.Relabeled || next.Spec != w.Spec
	if isReconfigured(w.Spec, next.Spec) {
		o.effects.emitEvent("worker.reconfigured", name, stable.Sprintf("cpu_millis %d, memory_mib %d, address %q",
			next.Spec.GetCpuMillis(), next.Spec.GetMemoryMib(), next.Spec.GetAddress()))
	}
	if next.LacksLease && !w.LacksLease {
		o.effects.emitEvent("worker.lease-lost", name, store.MissingLeaseMessage)
	}
	if next.LacksEngine && !w.LacksEngine {
		o.effects.emitEvent("worker.engine-lost", name, store.MissingEngineMessage)
	}
	if next.HasDuplicateAgent && !w.HasDuplicateAgent {
		o.effects.emitEvent("worker.duplicate-agent", name, store.DuplicateAgentMessage)
	}
	if next.ReconcileCause == nil {
		next.ReconcileCause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_UP, Worker: name}
	}
	previousProblem := w.Problem
	o.store.SetWorkerStatus(w, next)
	o.emitProblemEvent(w, previousProblem)
	o.volumes.recordStoreStatus(w)
	o.rules.finishTunnelUpgrade()
	o.leaveOutgrownFullMesh(!hadOutgrownFullMesh)
	w.ReserveResources(store.Resources{}, 0)
	o.store.WorkerSets.PublishLoad(w)
}

// isReconfigured reports whether next differs from previous by more than the first statement of the architecture.
func isReconfigured(previous, next *api.WorkerSpec) bool {
	if previous == next || previous.GetArchitecture() != "" || next.GetArchitecture() == "" {
		return previous != next
	}
	stated := previous.CloneVT()
	stated.Architecture = next.GetArchitecture()
	return !stated.EqualVT(next)
}
