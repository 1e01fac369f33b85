package orchestrator

import (
	"bytes"

	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A global task has no other worker, so it gets free resources before a replica does. It takes none from an assigned task.

// awaitsGlobalScan reports whether the command that adds replicas to s has also deployed a global service that competes with
// them, and has yet to visit some workers.
func (c currentReplicaRules) awaitsGlobalScan(s *store.Service) bool {
	if s.GetMissingCount() == 0 || !reservesResources(s.Config.Template) {
		return false
	}
	for index := range c.store.GlobalServices.All() {
		c.store.Block.SearchCost += slotReadCost
		global := c.store.Services.Get(index)
		if id := global.Scan.Cause.GetCommandId(); len(id) > 0 && bytes.Equal(id, s.Resizes[0].Cause.GetCommandId()) && reservesResources(global.Config.Template) {
			return true
		}
	}
	return false
}

func reservesResources(template *store.Template) bool {
	return template.Demand.CPUMillis > 0 || template.Demand.MemoryMiB > 0 || len(template.Ports) > 0 || template.GPUCount > 0
}

// reserveForGlobalSlot returns the reservation with which the slot sl of s, which fits on w now, waits for its turn.
func (c currentReplicaRules) reserveForGlobalSlot(s *store.Service, sl store.Slot, w *store.Worker) *statepb.ReservationRecord {
	if sl.Reservation != nil || !c.rules.canPlaceGlobalSlot(s, sl, w) {
		return sl.Reservation
	}
	return store.NewReservation(w.Index, s.GetGlobalSlotRevision(c.store, &sl, w).Template)
}
