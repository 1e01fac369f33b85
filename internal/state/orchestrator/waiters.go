package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/internal/state/store"
)

// wakeWaiters queues the blocked services that fit on a worker that was freed since the last call.
func (o *Orchestrator) wakeWaiters() {
	o.finishDrains()
	slices.Sort(o.store.Block.FreedWorkers)
	for _, index := range slices.Compact(o.store.Block.FreedWorkers) {
		w := o.store.Workers.Get(index)
		// A reconciliation frees its worker again.
		if w == nil || w.ReconcileCause != nil {
			continue
		}
		o.wakeGlobalSlots(w)
		if w.IsSchedulable() && o.store.Contended.Has(index) {
			o.store.Contended = o.store.Contended.With(index, o.wakeGroups(w))
		}
	}
	o.store.Block.FreedWorkers = o.store.Block.FreedWorkers[:0]
}

// wakeGroups wakes the groups whose task fits on w, and reports whether the task of any would fit if w were empty.
func (o *Orchestrator) wakeGroups(w *store.Worker) (contended bool) {
	for key, r := range o.store.Satisfiable.All() {
		demand := r.Template.Demand
		if demand.CPUMillis > w.Spec.GetCpuMillis() || contended && demand.CPUMillis > w.Free.CPUMillis {
			break
		}
		if contended && !w.Free.Covers(demand) || !w.CouldRun(r) {
			continue
		}
		if contended = true; o.scheduler.HasRoom(w, r, 0) {
			group, _ := o.store.WaitGroups.Get(key)
			o.store.WakeFirstMember(group)
		}
	}
	return contended
}
