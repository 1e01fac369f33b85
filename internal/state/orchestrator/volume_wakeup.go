package orchestrator

import (
	"github.com/quorate/quorate/internal/state/store"
)

// From feature level 4, every write that an affinity can depend on sets Block.HasAffinityChange: that of a claim, of a worker,
// or of a service with volumes. A scan then checks all unplaced slots, over several blocks if they are many.

// maxScannedMounts is the number of unplaced slots, their mounts and the owners of those that one block checks.
const maxScannedMounts = 4096

// scanWaiters begins or continues that scan.
func (c *replicaController) scanWaiters() {
	scan, block := &c.store.Volumes.Scan, &c.store.Block
	scan.IsRequested, block.HasAffinityChange = scan.IsRequested || block.HasAffinityChange, false
	for scan.IsPending() && block.ScannedMountCount < maxScannedMounts {
		if scan.Cursor == 0 {
			scan.IsRequested = false
			c.wakeGlobalWriters()
		}
		waiter, awaitedWorker, found := c.store.Volumes.AdvanceScan()
		if found {
			s := c.store.Services.Get(waiter.ServiceIndex)
			block.ScannedMountCount += 1 + c.store.MeasureVolumeCheck(s.GetSlotRevision(s.GetSlot(waiter.Number)).Template, waiter.Number)
			c.wakeRestrictedSlot(waiter, awaitedWorker)
		}
	}
}

// endVolumeDelays ends the waits of volumes whose time has come.
func (c *workerController) endVolumeDelays() {
	if c.store.IsBelowLevel4() {
		return
	}
	c.store.ExpireFences()
	if endClockMs := c.store.Recovery.EndClockMs; c.work.previousClockMs < endClockMs && endClockMs <= c.store.ClockMs {
		c.store.Block.HasAffinityChange = true
	}
}

// wakeGlobalWriters makes the unplaced slots of global services vacant whose volumes no longer keep them waiting.
func (c *replicaController) wakeGlobalWriters() {
	for index := range c.store.GlobalServices.All() {
		s := c.store.Services.Get(index)
		if s.PhaseCounts[store.PhaseUnplaced] == 0 || !s.HasVolumes() {
			continue
		}
		var numbers []uint32
		for key := range s.UnsteadySlots.Ascend(store.MakePhaseKey(store.PhaseUnplaced)) {
			if key >= store.MakePhaseKey(store.PhaseUnplaced+1) {
				break
			}
			numbers = append(numbers, store.GetSlotNumber(key))
		}
		for _, number := range numbers {
			sl, w := s.GetSlot(number), c.store.Workers.Get(number-1)
			r := s.GetGlobalSlotRevision(sl, w)
			c.store.Block.ScannedMountCount += c.store.MeasureVolumeCheck(r.Template, number)
			if c.scheduler.AcceptsInSlot(w, r, number) || c.rollouts.findWorkerToHoldOn(s, sl.PredecessorID, s.GetSlotRevision(sl)) != nil {
				s = c.store.EditService(index)
				c.store.WriteSlot(s, number, sl.Vacate(sl.Cause))
				c.store.Queues.Enqueue(s)
			}
		}
	}
}
