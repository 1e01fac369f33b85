package orchestrator

import (
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// planReservation returns a new reservation for the slot with number, which has no task, or nil. A slot that waits for the
// previous writer of its local volumes keeps the CPU and memory that the stop of that task has freed.
func (c currentReplicaRules) planReservation(s *store.Service, number uint32, sl store.Slot) *statepb.ReservationRecord {
	r := s.GetSlotRevision(&sl)
	demand := r.Template.Demand
	if sl.Reservation != nil || sl.PredecessorID != 0 || !c.store.ClassifyData(r.Template).IsPinned ||
		(demand.CPUMillis == 0 && demand.MemoryMiB == 0) {
		return nil
	}
	affinity := c.scheduler.FindAffinity(r, number)
	w, writer := affinity.Worker, affinity.Blocker
	if w == nil || writer == nil || !writer.IsStopping() || store.GetWorkerIndex(writer.ID) != w.Index {
		return nil
	}
	hasVolumes := s.IsGlobal() || c.scheduler.FindVolumeAffinity(r, number).Worker == w
	if !hasVolumes || !r.Placement.Admits(w.Terms) || w.Free.CPUMillis < demand.CPUMillis || w.Free.MemoryMiB < demand.MemoryMiB {
		return nil
	}
	return &statepb.ReservationRecord{WorkerIndex: w.Index, CpuMillis: demand.CPUMillis, MemoryMib: demand.MemoryMiB}
}
