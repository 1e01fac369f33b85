package store

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A slot keeps its CPU, memory and host ports from the exit of a task until the next one, so that no pending task of another
// service takes them.

// SlotReservation is a Slot.Reservation, as its worker lists it.
type SlotReservation struct {
	*statepb.ReservationRecord
	ServiceID uint64
	Slot      uint32
}

// NewReservation returns the reservation that keeps the resources for a task of template on a worker, or nil if it needs none.
func NewReservation(workerIndex uint32, template *Template) *statepb.ReservationRecord {
	demand := template.Demand
	if demand.CPUMillis == 0 && demand.MemoryMiB == 0 && len(template.Ports) == 0 && template.GPUCount == 0 {
		return nil
	}
	return &statepb.ReservationRecord{
		WorkerIndex: workerIndex, CpuMillis: demand.CPUMillis, MemoryMib: demand.MemoryMiB, Ports: template.Ports, Gpus: template.GPUCount,
	}
}

func (r SlotReservation) getDemand() Resources {
	return Resources{CPUMillis: r.GetCpuMillis(), MemoryMiB: r.GetMemoryMib()}
}

// reservedPorts counts the reservations of each host port on one worker.
type reservedPorts struct {
	counts table.Map[string, int]
	// omitted is sorted, and set only in the result of CopyWithoutReservation. counts still includes these ports.
	omitted []string
}

// addCounts returns p, which may be nil, with delta added to the count of each of ports. It returns nil if all counts are 0.
func (p *reservedPorts) addCounts(ports []string, delta int) *reservedPorts {
	if len(ports) == 0 {
		return p
	}
	next := &reservedPorts{}
	if p != nil {
		next.counts = p.counts.Fork()
	}
	for _, port := range ports {
		if count, _ := next.counts.Get(port); count+delta == 0 {
			next.counts.Delete(port)
		} else {
			next.counts.Set(port, count+delta)
		}
	}
	if next.counts.Len() == 0 {
		return nil
	}
	return next
}

// indexReservation adds the reservation of a slot to its worker, or deletes it. It ignores a nil record, and a worker that a
// snapshot has yet to load.
func (st *Store) indexReservation(r SlotReservation, isPresent bool) {
	if r.ReservationRecord == nil || st.Workers.Get(r.WorkerIndex) == nil {
		return
	}
	w := st.EditWorker(r.WorkerIndex)
	if isPresent {
		w.Reservations = append(slices.Clip(w.Reservations), r)
	} else {
		w.Reservations = slices.DeleteFunc(slices.Clone(w.Reservations), func(other SlotReservation) bool { return other == r })
		st.MarkFreed(w)
	}
	delta := 2*CountIf(isPresent) - 1
	w.reservedPorts = w.reservedPorts.addCounts(r.Ports, delta)
	w.ReserveResources(r.getDemand(), delta)
	st.WorkerSets.PublishLoad(w)
}

// loadReservations indexes the reservations of a snapshot, whose slots precede its workers.
func (st *Store) loadReservations() {
	for _, claim := range st.Priorities.Record.GetClaims() {
		st.IndexClaim(claim, 1)
	}
	for _, s := range st.Services.Ascend(0) {
		for key := range s.UnsteadySlots.Ascend(0) {
			number := GetSlotNumber(key)
			st.indexReservation(SlotReservation{s.GetSlot(number).Reservation, s.ID, number}, true)
		}
	}
}

// DropReservation stores the slot with number of s without its reservation.
func (st *Store) DropReservation(s *Service, number uint32) {
	next := *s.GetSlot(number)
	next.Reservation = nil
	st.WriteSlot(s, number, &next)
}

// DropReservationsOf ends all reservations on w, which is being removed.
func (st *Store) DropReservationsOf(w *Worker) {
	st.dropClaimsOf(w)
	// The order of w.Reservations differs after a snapshot.
	for _, r := range slices.SortedStableFunc(slices.Values(w.Reservations), func(left, right SlotReservation) int {
		return cmp.Or(cmp.Compare(left.ServiceID, right.ServiceID), cmp.Compare(left.Slot, right.Slot))
	}) {
		st.DropReservation(st.EditService(GetServiceIndex(r.ServiceID)), r.Slot)
	}
}

// CopyWithoutReservation returns w, for checks of its capacity, without the reservation of a slot.
func (w *Worker) CopyWithoutReservation(serviceID uint64, number uint32) *Worker {
	index := slices.IndexFunc(w.Reservations, func(r SlotReservation) bool { return r.ServiceID == serviceID && r.Slot == number })
	if index < 0 {
		return w
	}
	remaining := *w
	remaining.Reservations = slices.Delete(slices.Clone(w.Reservations), index, index+1)
	remaining.ReserveResources(w.Reservations[index].getDemand(), -1)
	if w.reservedPorts != nil {
		remaining.reservedPorts = &reservedPorts{w.reservedPorts.counts, slices.Sorted(slices.Values(w.Reservations[index].Ports))}
	}
	return &remaining
}

// HasReservedPort reports whether a slot without a task keeps one of ports on w.
func (w *Worker) HasReservedPort(ports []string) bool {
	return w.reservedPorts != nil && slices.ContainsFunc(ports, func(port string) bool {
		count, _ := w.reservedPorts.counts.Get(port)
		return count > CountIf(containsPort(w.reservedPorts.omitted, port))
	})
}
