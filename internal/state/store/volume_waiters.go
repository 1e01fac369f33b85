package store

// NoWorker is the Slot.AwaitedWorker of a slot that only a command can release.
const NoWorker = MaxNarrowWorkers

func makeWaiterKey(workerIndex, serviceIndex, number uint32) uint64 {
	return (uint64(workerIndex)<<ServiceIndexBits|uint64(serviceIndex))<<SlotNumberBits | uint64(number)
}

func (v *volumes) indexWaiter(s *Service, number uint32, sl *Slot, delta int) {
	if sl.Phase == PhaseUnplaced && !s.IsGlobal() {
		indexKey(&v.waiters, makeWaiterKey(sl.AwaitedWorker, s.GetIndex(), number), delta)
	}
}

// SlotReference identifies a slot of any service.
type SlotReference struct{ ServiceIndex, Number uint32 }

// ListWaiters returns the unplaced slots that wait for the worker with workerIndex.
func (v *volumes) ListWaiters(workerIndex uint32) (slots []SlotReference) {
	end := makeWaiterKey(workerIndex+1, 0, 0)
	for key := range v.waiters.Ascend(makeWaiterKey(workerIndex, 0, 0)) {
		if key >= end {
			break
		}
		slots = append(slots, SlotReference{GetServiceIndex(key >> SlotNumberBits), GetSlotNumber(key)})
	}
	return slots
}

// GlobalScanFlag is set in the cursor of a scan while it checks the slots of global services, which precede the others. The
// lower bits then hold a service index and an offset among the keys of its unplaced slots.
const GlobalScanFlag uint64 = 1 << 63

// waiterScan is the progress of a check of all unplaced slots, from feature level 4.
type waiterScan struct {
	// Cursor is the lowest key of volumes.waiters that is left to check, unless it has GlobalScanFlag. It is 0 between scans.
	Cursor uint64
	// IsRequested is set if a scan has to begin.
	IsRequested bool
}

// IsPending reports whether the next block checks unplaced slots.
func (scan waiterScan) IsPending() bool { return scan.Cursor != 0 || scan.IsRequested }

// AdvanceScan returns the next unplaced slot of the scan and the worker that it waits for, or ends the scan.
func (v *volumes) AdvanceScan() (waiter SlotReference, awaitedWorker uint32, found bool) {
	key, found := v.waiters.Seek(v.Scan.Cursor)
	v.Scan.Cursor = (key + 1) * uint64(CountIf(found))
	waiter = SlotReference{GetServiceIndex(key >> SlotNumberBits), GetSlotNumber(key)}
	return waiter, uint32(key >> (ServiceIndexBits + SlotNumberBits)), found
}

// markSlotAffinityChanged sets Block.HasAffinityChange if the slot with number is unplaced in s or, if s has been removed, in
// the service that has its name. s may be nil.
func (st *Store) markSlotAffinityChanged(s *Service, number uint32) {
	if st.Volumes.waiters.Len() == 0 || st.Block.HasAffinityChange {
		return
	}
	if s != nil && s.Removed {
		s = st.LookUpService(s.GetName())
	}
	if s != nil && s.PhaseCounts[PhaseUnplaced] > 0 {
		sl := s.GetSlot(number)
		st.Block.HasAffinityChange = sl != nil && sl.Phase == PhaseUnplaced
	}
}

// MarkPolicyChanged notes that GetRolloutPolicy of s may have changed, which decides whether the next task of an
// unplaced slot may be held beside its predecessor.
func (st *Store) MarkPolicyChanged(s *Service) {
	// From feature level 5, global tasks do not wait for the slots that a paused update has not reached.
	if !s.IsGlobal() && (s.PhaseCounts[PhaseUnplaced] > 0 || len(s.Config.Bindings) > 0 && !st.IsBelowLevel5()) {
		st.Block.HasAffinityChange = true
	}
}

// ListAwaitedWorkers returns the distinct AwaitedWorker values of all unplaced slots, in ascending order.
func (v *volumes) ListAwaitedWorkers() (indexes []uint32) {
	for key, found := v.waiters.Min(); found; {
		index := uint32(key >> (ServiceIndexBits + SlotNumberBits))
		indexes = append(indexes, index)
		key, found = v.waiters.Seek(makeWaiterKey(index+1, 0, 0))
	}
	return indexes
}

// hasWaiters reports whether an unplaced slot waits for the worker with workerIndex.
func (v *volumes) hasWaiters(workerIndex uint32) bool {
	if v.waiters.Len() == 0 {
		return false
	}
	key, found := v.waiters.Seek(makeWaiterKey(workerIndex, 0, 0))
	return found && key < makeWaiterKey(workerIndex+1, 0, 0)
}
