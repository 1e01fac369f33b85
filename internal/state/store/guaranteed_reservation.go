package store

import (
	"cmp"

	"github.com/quorate/quorate/internal/wire/statepb"
)

// GuaranteeWorker gives the slot with number of s, which has no task, a reservation with ReservationRecord.is_guaranteed on the worker with
// workerIndex. It has the amounts of reserved, which may be nil.
func (st *Store) GuaranteeWorker(s *Service, number, workerIndex uint32, reserved *statepb.ReservationRecord) {
	next := *s.GetSlot(number)
	next.Reservation = cmp.Or(reserved.CloneVT(), &statepb.ReservationRecord{})
	next.Reservation.WorkerIndex, next.Reservation.IsGuaranteed = workerIndex, true
	st.WriteSlot(s, number, &next)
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
