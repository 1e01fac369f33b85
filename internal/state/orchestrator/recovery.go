package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// beginRecovery gives every worker that is down a full grace period from now.
func (c *workerController) beginRecovery() {
	if c.store.IsLevel1() {
		return
	}
	if !c.store.IsRecovering() {
		c.store.Recovery.GraceMs = store.RecoveryGraceMs
	}
	c.store.Recovery.StartClockMs, c.store.Recovery.EndClockMs = max(c.store.Recovery.StartClockMs, c.store.ClockMs), c.store.ClockMs+c.store.Recovery.GraceMs
}

// beginRestoreRecovery allows for the time that it takes to point each worker at the restored cluster.
func (c *workerController) beginRestoreRecovery() {
	if !c.store.IsLevel1() {
		c.store.Recovery = store.Recovery{
			StartClockMs: c.store.ClockMs + store.RecoveryGraceMs, EndClockMs: c.store.ClockMs + restoreGraceMs, GraceMs: restoreGraceMs,
		}
	}
	if !c.store.IsBelowLevel4() {
		c.retainProvisionalClaims()
		c.stopUnstartedWriters()
	}
}

// retainProvisionalClaims keeps the claims of each task that had not started at the time of the backup from being withdrawn,
// because the old cluster may have run it. They stay unconfirmed, because the volumes may not exist.
func (c *workerController) retainProvisionalClaims() {
	var unstarted []*store.Task
	for _, w := range c.store.Workers.Ascend(0) {
		for _, t := range w.Tasks {
			if len(t.Template.Data.Mounts) > 0 && !t.Started && !t.IsStopping() {
				unstarted = append(unstarted, t)
			}
		}
	}
	for _, t := range unstarted {
		for _, claim := range c.tasks.listTaskClaims(t) {
			if claim.ProvisionalTaskId == t.ID {
				next := claim.Clone()
				next.ProvisionalTaskId = 0
				c.store.WriteClaim(next)
				c.tasks.relocateReaders(t, t.Template.Data.FindMount(claim.Volume, t.Slot))
			}
		}
	}
}

// stopUnstartedWriters makes the slots wait for the grace period whose task writes a shared volume, and had not started at the
// time of the backup. The old cluster may have replaced such a task, and its worker would start it beside the replacement.
func (c *workerController) stopUnstartedWriters() {
	var writers []*store.Task
	for _, w := range c.store.Workers.Ascend(0) {
		for _, t := range w.Tasks {
			if t.Template.Data.WritesShared && !t.Started && !t.Held && !t.IsStopping() {
				writers = append(writers, t)
			}
		}
	}
	for _, t := range writers {
		cause := &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_UP, Worker: c.store.GetWorkerOf(t.ID).Spec.GetName()}
		c.tasks.stopTaskImmediately(t, cause, reasonCanceled)
	}
}

// recordReturn begins or extends the recovery of the workers that failed together with returning, which is still down.
// A worker extends a recovery only from the outage itself, so one that keeps failing cannot postpone evictions.
func (c *workerController) recordReturn(returning *store.Worker) {
	isAffected := c.store.AwaitsRecovery(returning)
	if isAffected {
		c.store.Recovery.EndClockMs = c.store.ClockMs + c.store.Recovery.GraceMs
	}
	if c.store.IsLevel1() || c.store.Totals.DownWorkers == 1 || isAffected && !returning.Evicted {
		return
	}
	var peers []*store.Worker
	for _, w := range c.store.Workers.Ascend(0) {
		distanceMs := w.EvictionClockMs - returning.EvictionClockMs
		if w.Down && w != returning && !w.IsDraining() && max(distanceMs, -distanceMs) <= store.EvictionDelayMs {
			peers = append(peers, w)
		}
	}
	for _, w := range peers {
		c.beginRecovery()
		if w.Evicted {
			// The reconciliation cancels each replacement that has found no worker so far.
			next := w.WorkerStatus
			next.Evicted = false
			if next.ReconcileCause == nil {
				next.ReconcileCause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_UP, Worker: returning.Spec.GetName()}
			}
			c.store.SetWorkerStatus(c.store.EditWorker(w.Index), next)
		}
	}
}
