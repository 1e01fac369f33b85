package orchestrator

import (
	"github.com/quorate/quorate/internal/state/store"
)

// One check of a slot reads every owner of each of its volumes, so every loop over such checks needs a budget.

// maxImmediateVolumeReads bounds each of Block.CheapCheckReadCount and Block.ExpensiveCheckReadCount, apart from the last check.
const maxImmediateVolumeReads = 4096

// reserveVolumeCheck reports whether the block may check the slot with number outside a turn of its service, and charges that check.
// Otherwise it requests a scan, which checks all unplaced slots.
// Cheap checks have their own budget, so that the services that share a volume with hundreds of others do not delay the rest.
func (q *workQueue) reserveVolumeCheck(template *store.Template, number uint32) bool {
	readCount := q.store.CountAdditionalOwners(template, number)
	if readCount == 0 || q.store.IsBelowLevel4() {
		return true
	}
	spentCount := &q.store.Block.CheapCheckReadCount
	if readCount > maxCheapVolumeReads {
		spentCount = &q.store.Block.ExpensiveCheckReadCount
	}
	if *spentCount >= maxImmediateVolumeReads {
		q.store.Volumes.Scan.IsRequested = true
		return false
	}
	*spentCount += readCount
	return true
}

// chargeVolumeReads makes the current turn cost at least the claims that its checks have read. That can end the turn, so the
// caller must have made progress.
func (q *workQueue) chargeVolumeReads() {
	if block := &q.store.Block; block.VolumeReadCost > block.Cost {
		q.hasExpensiveVolumeCheck = q.hasExpensiveVolumeCheck || block.VolumeReadCost-block.Cost > maxCheapVolumeReads
		block.Cost = block.VolumeReadCost
	}
}
