package orchestrator

import (
	"github.com/quorate/quorate/internal/state/store"
)

// One check of a slot can read many records, so every loop over such checks needs a budget.

// chargeVolumeReads makes the current turn cost at least the claims that its checks have read. That can end the turn, so the
// caller must have made progress.
func (q *workQueue) chargeVolumeReads() {
	if block := &q.store.Block; block.VolumeReadCost > block.Cost {
		q.hasExpensiveVolumeCheck = q.hasExpensiveVolumeCheck || block.VolumeReadCost-block.Cost > maxCheapVolumeReads
		block.Cost = block.VolumeReadCost
	}
}

// chargeVolumeCheck adds the work of checking the volumes of a slot to the block's cost. The scheduler cannot, because queries
// run the same checks.
func (c currentTaskRules) chargeVolumeCheck(template *store.Template, number uint32) {
	readCount := c.store.MeasureVolumeCheck(template, number)
	c.store.Block.Cost += store.SlotWriteCost * readCount
	c.work.hasExpensiveVolumeCheck = c.work.hasExpensiveVolumeCheck || readCount > maxCheapVolumeReads
}
