package store

import (
	"cmp"

	"github.com/quorate/quorate/internal/wire/statepb"
)

// NewGuaranteedReservation is NewReservation with ReservationRecord.is_guaranteed. It never returns nil.
func NewGuaranteedReservation(workerIndex uint32, template *Template) *statepb.ReservationRecord {
	reservation := cmp.Or(NewReservation(workerIndex, template), &statepb.ReservationRecord{WorkerIndex: workerIndex})
	reservation.IsGuaranteed = true
	return reservation
}

// CopyForGuaranteedSlot returns w for the checks of a task of template in the slot with number, or nil if that slot has no guaranteed
// reservation on w. If the reservation covers the task, the other tasks take none of the CPU and memory of the result, even if w is overcommitted.
func (w *Worker) CopyForGuaranteedSlot(template *Template, number uint32) *Worker {
	for _, r := range w.Reservations {
		if r.ServiceID != template.ServiceID || r.Slot != number || !r.IsGuaranteed {
			continue
		}
		if r.CpuMillis < template.Demand.CPUMillis || r.MemoryMib < template.Demand.MemoryMiB {
			return w
		}
		remaining := w.CopyWithoutReservation(r.ServiceID, number).CopyWithoutStoppingDemand()
		remaining.Free.CPUMillis, remaining.Free.MemoryMiB = r.CpuMillis, r.MemoryMib
		return remaining
	}
	return nil
}
