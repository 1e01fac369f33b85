package orchestrator

import (
	"cmp"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A new worker is ready before the managers have committed the report of its store. From feature level 6, a move to it is accepted, and
// waits for that report. Until then the worker's key stands for the store, as it does after the raise to level 5.

// awaitsFirstStore reports whether w runs containers, and has never reported a store.
func (o objectRules) awaitsFirstStore(w *store.Worker) bool {
	vs := o.store.Catalog.GetStore(w.StoreID)
	return !o.store.IsBelowLevel6() && w.StoreStatus == nil && w.Spec.GetRuntime() == api.Runtime_RUNTIME_CONTAINER && (vs == nil || len(vs.Key) == 0)
}

// assumeStore returns w for the checks of a move's target. If that awaits its first store, the result is a copy with a usable one.
func (o objectRules) assumeStore(w *store.Worker) *store.Worker {
	if !o.awaitsFirstStore(w) {
		return w
	}
	return w.CopyWithUsableStore(cmp.Or(w.StoreID, o.store.Catalog.AllocateStoreID()))
}

// ensureStore writes the store that assumeStore has given to target, if the catalog lacks it.
func (o objectRules) ensureStore(target *store.Worker) {
	if o.store.Catalog.GetStore(target.StoreID) == nil {
		o.store.WriteStore(&statepb.VolumeStoreRecord{Id: target.StoreID, WorkerKey: target.Spec.GetKey(), WorkerName: target.Spec.GetName()})
	}
}

// checkStoreIsNew rejects a move without data to target if that awaits its first store, and may report that of a removed worker. The
// move would stop the tasks, and leave their new copies on a store that never exists.
func (o objectRules) checkStoreIsNew(target *store.Worker) error {
	if !o.awaitsFirstStore(o.store.Workers.Get(target.Index)) {
		return nil
	}
	for vs := range o.store.Catalog.ListStores() {
		if o.store.Block.Cost++; vs.IsDetached && len(vs.Key) > 0 {
			return rejectConflict("worker %q has not reported its store yet, and may have that of a removed worker; repeat the command in a few seconds", target.Spec.GetName())
		}
	}
	return nil
}

// findNewWorker returns the result of assumeStore for the first worker that awaits its first store and satisfies accepts, or nil.
func (o objectRules) findNewWorker(accepts func(*store.Worker) bool) *store.Worker {
	if o.store.IsBelowLevel6() {
		return nil
	}
	o.store.Block.SearchCost += o.store.Workers.Len()
	for _, w := range o.store.Workers.Ascend(0) {
		if assumed := o.assumeStore(w); assumed != w && accepts(assumed) {
			return assumed
		}
	}
	return nil
}
