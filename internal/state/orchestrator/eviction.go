package orchestrator

import (
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// creditPerEviction is the price of one eviction in Store.EvictionCredit.
const creditPerEviction = 1000

func (o *Orchestrator) refillEvictionCredit(elapsedMs int64) {
	perSecond := int64(max(minEvictionRate, o.store.Workers.Len()/evictionRateDivisor))
	o.store.EvictionCredit = min(o.store.EvictionCredit+elapsedMs*perSecond, perSecond*creditPerEviction)
}

// findEvictableWorker returns the worker that has been down longest, or nil if none may be evicted now.
func (o *Orchestrator) findEvictableWorker() *store.Worker {
	_, index, found := o.store.EvictionQueue.Seek(uint64(o.store.GetFirstUnaffectedClockMs()) << store.WorkerIndexBits)
	if !found || o.store.EvictionCredit < creditPerEviction || o.store.AreEvictionsPaused() {
		return nil
	}
	if w := o.store.Workers.Get(index); w.EvictionClockMs <= o.store.ClockMs {
		return w
	}
	return nil
}

func (o *Orchestrator) evictWorkers() {
	o.block.limit = o.store.Block.Cost + o.block.budget.eviction
	for w := o.findEvictableWorker(); w != nil && o.hasBudget(); w = o.findEvictableWorker() {
		o.store.EvictionCredit -= creditPerEviction
		o.store.EvictionQueue.Delete(w.GetEvictionKey())
		w = o.store.EditWorker(w.Index)
		w.Evicted = true
		if !o.store.IsLevel1() {
			o.emitEvent("worker.evicted", w.Spec.GetName(), fmt.Sprintf("assigned tasks: %d", w.AssignedCount))
		}
		o.reconcileWorker(w, &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_DOWN, Worker: w.Spec.GetName()})
	}
}
