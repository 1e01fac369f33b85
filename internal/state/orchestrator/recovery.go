package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// beginRecovery gives every worker that is down a full grace period from now.
func (o *Orchestrator) beginRecovery() {
	if o.store.IsLevel1() {
		return
	}
	if !o.store.IsRecovering() {
		o.store.Recovery.GraceMs = store.RecoveryGraceMs
	}
	o.store.Recovery.StartClockMs, o.store.Recovery.EndClockMs = max(o.store.Recovery.StartClockMs, o.store.ClockMs), o.store.ClockMs+o.store.Recovery.GraceMs
}

// beginRestoreRecovery allows for the time that it takes to point each worker at the restored cluster.
func (o *Orchestrator) beginRestoreRecovery() {
	if !o.store.IsLevel1() {
		o.store.Recovery = store.Recovery{StartClockMs: o.store.ClockMs + store.RecoveryGraceMs, EndClockMs: o.store.ClockMs + restoreGraceMs, GraceMs: restoreGraceMs}
	}
}

// recordReturn begins or extends the recovery of the workers that failed together with returning, which is still down.
// A worker extends a recovery only from the outage itself, so one that keeps failing cannot postpone evictions.
func (o *Orchestrator) recordReturn(returning *store.Worker) {
	isAffected := o.store.AwaitsRecovery(returning)
	if isAffected {
		o.store.Recovery.EndClockMs = o.store.ClockMs + o.store.Recovery.GraceMs
	}
	if o.store.IsLevel1() || o.store.Totals.DownWorkers == 1 || isAffected && !returning.Evicted {
		return
	}
	var peers []*store.Worker
	for _, w := range o.store.Workers.Ascend(0) {
		distanceMs := w.EvictionClockMs - returning.EvictionClockMs
		if w.Down && w != returning && !w.IsDraining() && max(distanceMs, -distanceMs) <= store.EvictionDelayMs {
			peers = append(peers, w)
		}
	}
	for _, w := range peers {
		o.beginRecovery()
		if w.Evicted {
			// The reconciliation cancels each replacement that has found no worker so far.
			next := w.WorkerStatus
			next.Evicted = false
			if next.ReconcileCause == nil {
				next.ReconcileCause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_UP, Worker: returning.Spec.GetName()}
			}
			o.store.SetWorkerStatus(o.store.EditWorker(w.Index), next)
		}
	}
}

// mayKeepTasks reports whether the tasks on w need no replacement so far.
func (o *Orchestrator) mayKeepTasks(w *store.Worker) bool {
	return w.KeepsTasks() || w.AwaitsEviction() && !w.IsDraining() && o.store.AwaitsRecovery(w)
}
