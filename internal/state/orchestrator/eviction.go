package orchestrator

import (
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// creditPerEviction is the price of one eviction in Store.EvictionCredit.
const creditPerEviction = 1000

func (c *workerController) refillEvictionCredit(elapsedMs int64) {
	perSecond := int64(max(minEvictionRate, c.store.Workers.Len()/evictionRateDivisor))
	c.store.EvictionCredit = min(c.store.EvictionCredit+elapsedMs*perSecond, perSecond*creditPerEviction)
}

// SetReportLag follows BeginBlock. lagMs is the cluster time since a quorum of the managers has last reported.
//
// Two managers can advance the clock without a quorum, in blocks that commit only after the outage. By then their
// workers may have returned, so that time counts towards no eviction.
func (o *Orchestrator) SetReportLag(lagMs int64) { o.workers.rules.applyReportLag(lagMs) }

func (c currentWorkerRules) applyReportLag(lagMs int64) {
	if *c.reportLagMs = lagMs; lagMs >= MinManagerOutageMs && c.store.EvictionQueue.Len() > 0 {
		c.rules.beginRecovery()
	}
}

// SetQuorumTimeStep follows BeginBlock. stepMs is how far the block has advanced the time at which a quorum of the managers has
// last reported. It replaces the step of the clock in the rate limit of evictions, for the reason given at SetReportLag.
func (o *Orchestrator) SetQuorumTimeStep(stepMs int64) { o.workers.rules.applyQuorumTimeStep(stepMs) }

func (c currentWorkerRules) applyQuorumTimeStep(stepMs int64) {
	c.store.EvictionCredit = c.work.previousEvictionCredit
	c.refillEvictionCredit(min(stepMs, maxClockStepMs))
}

// findEvictableWorker returns the worker that has been down longest, or nil if none may be evicted now.
func (c *workerController) findEvictableWorker() *store.Worker {
	_, index, found := c.store.EvictionQueue.Seek(uint64(c.store.GetFirstUnaffectedClockMs()) << store.WorkerIndexBits)
	if !found || c.store.EvictionCredit < creditPerEviction || c.store.AreEvictionsPaused() {
		return nil
	}
	if w := c.store.Workers.Get(index); w.EvictionClockMs <= c.store.ClockMs-*c.reportLagMs {
		return w
	}
	return nil
}

func (c *workerController) evictWorkers() {
	c.work.limit = c.store.Block.Cost + c.work.budget.eviction
	for w := c.findEvictableWorker(); w != nil && c.work.hasBudget(); w = c.findEvictableWorker() {
		c.store.EvictionCredit -= creditPerEviction
		w = c.store.EditWorker(w.Index)
		c.store.MarkEvicted(w)
		if !c.store.IsLevel1() {
			c.effects.emitEvent("worker.evicted", w.Spec.GetName(), fmt.Sprintf("assigned tasks: %d", w.AssignedCount))
		}
		c.reconcileWorker(w, &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_DOWN, Worker: w.Spec.GetName()})
	}
}
