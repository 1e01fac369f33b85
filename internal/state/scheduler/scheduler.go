// Package scheduler decides on which worker a task starts, and from which worker a scale-down takes one.
//
// It reads the store and writes no record: package orchestrator acts on its choices. filter.go says whether a task fits
// on a worker, selector.go ranks the workers on which it fits, affinity.go restricts a slot to the workers that its
// data allows, and explain.go says why a task fits on none. Searches add
// their work to the block's SearchCost, so they belong inside a block. Checks of volumes add theirs to
// VolumeReadCost, except in a read-only scheduler.
package scheduler

import (
	"github.com/quorate/quorate/internal/state/store"
)

// Scheduler makes the placement decisions for one version of the store.
type Scheduler struct {
	store *store.Store
	// selector is nil until the first search of a block.
	selector *Selector
	// isReadOnly is set if checks must not record their cost, because they run concurrently and outside a block.
	isReadOnly bool
	// isExplaining is set if the text of Affinity.delayReason is read, which can cost more than the check.
	isExplaining bool
}

// New returns a scheduler that reads st.
func New(st *store.Store) Scheduler { return Scheduler{store: st} }

// NewReadOnly returns a scheduler for the checks and explanations of queries.
func NewReadOnly(st *store.Store) Scheduler { return Scheduler{store: st, isReadOnly: true} }

// Fork returns a scheduler for forked, a fork of the store of sc. Only one of the two may search at a time.
func (sc *Scheduler) Fork(forked *store.Store) Scheduler {
	return Scheduler{store: forked, selector: sc.selector}
}

// FindWorker returns the worker on which the slot with number would start a task of r, or nil.
func (sc *Scheduler) FindWorker(s *store.Service, r *store.ParsedRevision, number uint32) *store.Worker {
	if affinity := sc.FindVolumeAffinity(r, number); affinity.NeedsPlacement {
		_, w := sc.PlanPlacement(s, r, number)
		return w
	} else if affinity.IsRestricted {
		if w := affinity.Worker; w != nil && sc.AcceptsInSlot(w, r, number) {
			return w
		}
	} else if !s.IsGlobal() {
		if index, found := sc.NewTargetSelector(s, r).Peek(); found {
			return sc.store.Workers.Get(index)
		}
	} else if w := sc.store.Workers.Get(number - 1); sc.AcceptsInSlot(w, r, number) {
		return w
	}
	return nil
}

// SelectSlotOnWorker returns the slot to remove among a service's tasks on one worker: one that is not ready, or else
// an outdated one, and among equals the highest. It passes over the slot with excludedNumber, which may be 0.
func (sc *Scheduler) SelectSlotOnWorker(s *store.Service, w *store.Worker, excludedNumber uint32) uint32 {
	const tasksPerCostUnit = 16
	sc.store.Block.SearchCost += w.Tasks.Len() / tasksPerCostUnit
	w.PrefetchTasks()
	var best uint64
	for t := range w.Tasks.All() {
		if t.BelongsTo(s.ID) && !t.IsStopping() && !t.IsStandby() && t.Slot != excludedNumber {
			preference := 2*store.CountIf(!t.IsReady()) + store.CountIf(!t.Template.RunsLike(s.Config.Template))
			best = max(best, uint64(preference)<<store.SlotNumberBits|uint64(t.Slot))
		}
	}
	return store.GetSlotNumber(best)
}
