package orchestrator

import (
	"github.com/quorate/quorate/internal/state/store"
)

// From feature level 4, every write that an affinity can depend on sets Block.HasAffinityChange: that of a claim, of a worker,
// or of a service with volumes. A scan then checks all unplaced slots, over several blocks if they are many.

// maxScannedMounts is the number of unplaced slots, their mounts and the owners of those that one block checks.
const maxScannedMounts = 4096

// scanWaiters begins or continues that scan.
func (c currentReplicaRules) scanWaiters() {
	scan, block := &c.store.Volumes.Scan, &c.store.Block
	scan.IsRequested, block.HasAffinityChange = scan.IsRequested || block.HasAffinityChange, false
	for scan.IsPending() && block.ScannedMountCount < maxScannedMounts {
		if scan.Cursor == 0 {
			scan.Cursor, scan.IsRequested = store.GlobalScanFlag, false
		}
		if scan.Cursor >= store.GlobalScanFlag && !c.wakeGlobalWriters() {
			return
		}
		waiter, awaitedWorker, found := c.store.Volumes.AdvanceScan()
		if found {
			s := c.store.Services.Get(waiter.ServiceIndex)
			block.ScannedMountCount += 1 + c.store.MeasureVolumeCheck(s.GetSlotRevision(s.GetSlot(waiter.Number)).Template, waiter.Number)
			c.wakeRestrictedSlot(waiter, awaitedWorker)
		}
	}
}

// reserveWakeupCheck is reserveVolumeCheck for the unplaced slot with number of s.
func (c *replicaController) reserveWakeupCheck(s *store.Service, number uint32) bool {
	return c.volumes.reserveVolumeCheck(s.GetSlotRevision(s.GetSlot(number)).Template, number)
}

// wakeGlobalWriters makes the unplaced slots of global services vacant whose volumes no longer keep them waiting.
// It is the first part of the scan, and reports whether that part has finished.
func (c *replicaController) wakeGlobalWriters() (isFinished bool) {
	// The key of an unplaced slot has one bit for its cause above its number.
	const offsetBits = store.SlotNumberBits + 1
	scan, start, end := &c.store.Volumes.Scan, store.MakePhaseKey(store.PhaseUnplaced), store.MakePhaseKey(store.PhaseUnplaced+1)
	for index := range c.store.GlobalServices.All() {
		s, serviceCursor := c.store.Services.Get(index), store.GlobalScanFlag|uint64(index)<<offsetBits
		if s.PhaseCounts[store.PhaseUnplaced] == 0 || !c.store.MountsVolumes(s) || scan.Cursor >= serviceCursor+1<<offsetBits {
			continue
		}
		first := start + max(scan.Cursor, serviceCursor) - serviceCursor
		for key, found := s.UnsteadySlots.Seek(first); found && key < end; key, found = s.UnsteadySlots.Seek(key + 1) {
			if c.store.Block.ScannedMountCount >= maxScannedMounts {
				scan.Cursor = serviceCursor + key - start
				return false
			}
			number := store.GetSlotNumber(key)
			sl, w := s.GetSlot(number), c.store.Workers.Get(number-1)
			c.store.Block.ScannedMountCount += c.store.MeasureVolumeCheck(s.GetGlobalSlotRevision(c.store, sl, w).Template, number)
			c.wakeGlobalSlot(index, w)
		}
	}
	scan.Cursor = 0
	return true
}
