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

// findEvictableWorker returns the worker that has been down longest, or nil if none may be evicted now.
func (c *workerController) findEvictableWorker() *store.Worker {
	_, index, found := c.store.EvictionQueue.Seek(uint64(c.store.GetFirstUnaffectedClockMs()) << store.WorkerIndexBits)
	if !found || c.store.EvictionCredit < creditPerEviction || c.store.AreEvictionsPaused() {
		return nil
	}
	if w := c.store.Workers.Get(index); w.EvictionClockMs <= c.store.ClockMs {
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
		c.rules.emitEvictionEvent(w)
		c.reconcileWorker(w, &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_DOWN, Worker: w.Spec.GetName()})
	}
}

func (c *workerController) emitEvictionEvent(w *store.Worker) {
	c.effects.emitEvent("worker.evicted", w.Spec.GetName(), fmt.Sprintf("assigned tasks: %d", w.AssignedCount))
}
