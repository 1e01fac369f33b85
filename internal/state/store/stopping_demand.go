package store

// A task keeps its CPU and memory until its exit is confirmed. A worker starts a task only after the stopping tasks of the
// same slot have exited, so a slot reserves the larger of what it runs now and what it runs then, and not their sum. For
// example, a stopping task with 4 GiB and its successor with 1 GiB reserve 4 GiB.

// getStoppingDemand returns what a slot reserves on w beyond the demand of its assigned tasks.
func (w *Worker) getStoppingDemand(serviceID uint64, slotNumber uint32) Resources {
	// stopping is the demand of the stopping tasks that have started. Another one may have started too, but only one at a time.
	var stopping, unconfirmed, waiting Resources
	var example *Task
	addTask := func(t *Task) {
		demand := t.Template.Demand
		switch {
		case t.IsStopping() && t.Started:
			stopping.subtract(demand, -1)
		case t.IsStopping() && !t.Held:
			unconfirmed = getLargerDemand(unconfirmed, demand)
		case !t.IsStopping() && !t.Started:
			waiting.subtract(demand, -1)
			example = t
		}
	}
	for t := range w.Tasks.ListInSlot(serviceID, slotNumber) {
		addTask(t)
	}
	if t := w.omittedTask; t != nil && t.Slot == slotNumber && t.Template.ServiceID == serviceID {
		addTask(t)
	}
	if example != nil {
		waiting.subtract(w.getSharedDemand(example), 1)
	}
	excess := getLargerDemand(getLargerDemand(stopping, unconfirmed), waiting)
	excess.subtract(Resources{CPUMillis: waiting.CPUMillis, MemoryMiB: waiting.MemoryMiB}, 1)
	return excess
}

// getLargerDemand returns the larger CPU and the larger memory of two demands.
func getLargerDemand(first, second Resources) Resources {
	return Resources{CPUMillis: max(first.CPUMillis, second.CPUMillis), MemoryMiB: max(first.MemoryMiB, second.MemoryMiB)}
}

// measureStoppingDemand is getStoppingDemand for the slot of t. It reads no task unless hasStoppingTask is set.
func (st *Store) measureStoppingDemand(w *Worker, t *Task, hasStoppingTask bool) Resources {
	if !hasStoppingTask || !st.reservesForStoppingTasks() {
		return Resources{}
	}
	return w.getStoppingDemand(t.Template.ServiceID, t.Slot)
}

// replaceStoppingDemand releases previous on w, and reserves next.
func (st *Store) replaceStoppingDemand(w *Worker, previous, next Resources) {
	if previous == next {
		return
	}
	w.stoppingDemand.subtract(previous, 1)
	w.stoppingDemand.subtract(next, -1)
	w.Reserved.subtract(previous, 1)
	w.ReserveResources(next, 1)
	st.WorkerSets.PublishLoad(w)
	st.WorkerSets.setReleasing(w.Index, w.stoppingDemand != Resources{})
}

// CopyWithoutStoppingDemand returns w with the free resources that it has once its stopping tasks have exited.
func (w *Worker) CopyWithoutStoppingDemand() *Worker {
	remaining := *w
	remaining.ReserveResources(w.stoppingDemand, -1)
	remaining.stoppingDemand = Resources{}
	return &remaining
}

// GetFreeForSlot returns the resources that a new task of a slot may use on w. They include those of the slot's stopping tasks,
// for which it waits. slotNumber is 0 for a task that waits for none.
func (w *Worker) GetFreeForSlot(serviceID uint64, slotNumber uint32) Resources {
	if slotNumber == 0 || w.stoppingDemand == (Resources{}) {
		return w.Free
	}
	remaining := *w
	remaining.ReserveResources(w.getStoppingDemand(serviceID, slotNumber), -1)
	return remaining.Free
}
