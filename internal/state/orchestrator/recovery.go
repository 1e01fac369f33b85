package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// beginRecovery gives every worker that is down a full grace period from now.
func (c currentWorkerRules) beginRecovery() {
	if !c.store.IsRecovering() {
		c.store.Recovery.GraceMs = store.RecoveryGraceMs
	}
	c.store.Recovery.StartClockMs, c.store.Recovery.EndClockMs = max(c.store.Recovery.StartClockMs, c.store.ClockMs), c.store.ClockMs+c.store.Recovery.GraceMs
}

// beginRestoreRecovery allows for the time that it takes to point each worker at the restored cluster.
func (c currentWorkerRules) beginRestoreRecovery() {
	c.store.Recovery = store.Recovery{
		StartClockMs: c.store.ClockMs + store.RecoveryGraceMs, EndClockMs: c.store.ClockMs + restoreGraceMs, GraceMs: restoreGraceMs,
	}
}

// recordReturn begins or extends the recovery of the workers that failed together with returning, which is still down.
// A worker extends a recovery only from the outage itself, so one that keeps failing cannot postpone evictions.
func (c *workerController) recordReturn(returning *store.Worker) {
	isAffected := c.store.AwaitsRecovery(returning)
	if isAffected {
		c.store.Recovery.EndClockMs = c.store.ClockMs + c.store.Recovery.GraceMs
	}
	if c.store.Totals.DownWorkers != 1 && (!isAffected || returning.Evicted) {
		c.rules.requestPeerScan(returning)
	}
}

// protectPeers gives a new grace period to peers, which failed together with the returned worker called name.
func (c *workerController) protectPeers(peers []*store.Worker, name string) {
	for _, w := range peers {
		c.rules.beginRecovery()
		if w.Evicted {
			// The reconciliation cancels each replacement that has found no worker so far.
			next := w.WorkerStatus
			next.Evicted = false
			if next.ReconcileCause == nil {
				next.ReconcileCause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_UP, Worker: name}
			}
			c.store.SetWorkerStatus(c.store.EditWorker(w.Index), next)
		}
	}
}
