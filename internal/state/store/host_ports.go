package store

import (
	"slices"

	"github.com/quorate/quorate/internal/state/bitmap"
	"github.com/quorate/quorate/internal/state/spec"
)

// WorkerSets.ByTerm says whether a worker has a task with a host port. Only tasks of one slot share a port on a worker,
// so no check has to read the ports of the other tasks.

// indexHostPorts records the ports of t, which has been added to w or deleted from it.
func (st *Store) indexHostPorts(w *Worker, t *Task, isAdded bool) {
	if len(t.Template.Ports) == 0 {
		return
	}
	var remaining []spec.Term
	if !isAdded {
		remaining = w.listSlotPorts(t.Template.ServiceID, t.Slot, func(*Task) bool { return true })
	}
	for _, port := range t.Template.Ports {
		st.WorkerSets.indexTerm(port, w.Index, isAdded || containsPort(remaining, port))
	}
	st.Block.Cost += st.MeasureHostPortCost(t.Template)
}

// MeasureHostPortCost returns the cost of reading or writing the index of each host port of template.
func (st *Store) MeasureHostPortCost(template *Template) int {
	return hostPortCost * len(template.Ports) * CountIf(!st.IsBelowLevel4())
}

// HasPortConflict reports whether a task on w has a host port of requested. It ignores the stopping tasks in the slot with
// slotNumber of the same service, and none if slotNumber is 0.
func (st *Store) HasPortConflict(w *Worker, requested *Template, slotNumber uint32) bool {
	var stopping, assigned []spec.Term
	if len(requested.Ports) > 0 && slotNumber != 0 {
		stopping = w.listSlotPorts(requested.ServiceID, slotNumber, (*Task).IsStopping)
		assigned = w.listSlotPorts(requested.ServiceID, slotNumber, func(t *Task) bool { return !t.IsStopping() })
		if w.omittedTask != nil {
			stopping = append(stopping, w.omittedTask.Template.Ports...)
			slices.Sort(stopping)
		}
	}
	return slices.ContainsFunc(requested.Ports, func(port spec.Term) bool {
		users, _ := st.WorkerSets.ByTerm.Get(port)
		return users.Has(w.Index) && (!containsPort(stopping, port) || containsPort(assigned, port))
	})
}

// FilterByHostPorts returns the workers on which no task has a host port of template.
func (ws *workerSets) FilterByHostPorts(arena *bitmap.Arena, workers bitmap.Set, template *Template) bitmap.Set {
	for _, port := range template.Ports {
		workers = ws.FilterByTerm(arena, workers, port, true)
	}
	return workers
}

// listSlotPorts returns the sorted host ports of the selected tasks on w in one slot of a service.
func (w *Worker) listSlotPorts(serviceID uint64, slotNumber uint32, selects func(*Task) bool) (ports []spec.Term) {
	for t := range w.Tasks.All() {
		if t.Slot == slotNumber && t.Template.ServiceID == serviceID && selects(t) {
			ports = append(ports, t.Template.Ports...)
		}
	}
	slices.Sort(ports)
	return ports
}

func containsPort(sorted []spec.Term, port spec.Term) bool {
	_, found := slices.BinarySearch(sorted, port)
	return found
}
