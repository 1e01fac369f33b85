package scheduler

import (
	"fmt"

	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// CanMoveWithData reports whether the kind and the state of the instance with key allow a move with data. A message then names that
// move before any remedy that gives up the data.
func (sc *Scheduler) CanMoveWithData(key uint64) bool {
	c := &sc.store.Catalog
	instance := c.GetInstance(key)
	if instance.GetCopyId() == 0 || store.GetInstanceNumber(key) == 0 || store.IsLost(instance) || store.IsCreating(instance) {
		return false
	}
	return IsCopyable(c.GetVolume(store.GetVolumeID(key)).Definition) && sc.store.GetCopyWorker(c.GetCopy(instance.CopyId)) != nil
}

// formatDataRemedies names the ways to a running task for the instance with key, whose worker w cannot run it. Those that keep the
// data come first.
func (sc *Scheduler) formatDataRemedies(key uint64, w *store.Worker) string {
	name := sc.store.Catalog.FormatInstanceName(key)
	switch {
	case w.Down:
		return "start its agent to keep the data, or else " + formatMoveCommand(name)
	case sc.CanMoveWithData(key):
		return "'quorate volume move " + name + "' takes the data along, and " + formatMoveCommand(name)
	case store.GetInstanceNumber(key) != 0 && !IsCopyable(sc.store.Catalog.GetVolume(store.GetVolumeID(key)).Definition):
		return fmt.Sprintf("the cluster cannot copy this data, so keep the replica there or, once it is stopped and another worker has the data too, "+
			"run 'quorate volume move %s --without-data --to WORKER', which uses whatever that worker has", name)
	}
	return "keep the replica there to keep the data, or else " + formatMoveCommand(name)
}

// formatReunion names a way to bring first and second, which are on different stores, together with the data of both. It ends in a
// separator, or is empty if there is none. The store of first has a worker if either has one.
func (sc *Scheduler) formatReunion(first, second *statepb.InstanceRecord) string {
	c := &sc.store.Catalog
	if c.GetStore(c.GetCopy(second.CopyId).StoreId).IsDetached {
		return "start an agent with that store, and then move one with its data, "
	}
	for _, pair := range [...][2]*statepb.InstanceRecord{{second, first}, {first, second}} {
		if sc.CanMoveWithData(pair[0].Key) {
			return fmt.Sprintf("take the data along with 'quorate volume move %s --to %s', ",
				c.FormatInstanceName(pair[0].Key), c.GetStore(c.GetCopy(pair[1].CopyId).StoreId).WorkerName)
		}
	}
	return ""
}
