package orchestrator

import (
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// From feature level 5, the search for the workers that failed together with a returning one has a budget in each block. Returns
// during an unfinished scan join it, so a region of any size costs each block the same.

const (
	// peerScanBudget is the number of workers that a block reads, where one whose eviction it cancels counts as peerResetCost.
	peerScanBudget = 16_384
	peerResetCost  = 64
)

// requestPeerScan makes the scan cover the peers of returning, which is still down, and continues it.
func (c currentWorkerRules) requestPeerScan(returning *store.Worker) {
	next := &statepb.PeerScanRecord{
		FirstEvictionClockMs: returning.EvictionClockMs - store.EvictionDelayMs, LastEvictionClockMs: returning.EvictionClockMs + store.EvictionDelayMs,
		Worker: returning.Spec.GetName(),
	}
	if pending := c.store.PeerScan; pending != nil {
		next.FirstEvictionClockMs = min(next.GetFirstEvictionClockMs(), pending.GetFirstEvictionClockMs())
		next.LastEvictionClockMs = max(next.GetLastEvictionClockMs(), pending.GetLastEvictionClockMs())
		if next.GetFirstEvictionClockMs() == pending.GetFirstEvictionClockMs() && next.GetLastEvictionClockMs() == pending.GetLastEvictionClockMs() {
			next = pending
		}
	}
	c.store.PeerScan = next
	c.advancePeerScan(returning)
}

// advancePeerScan passes over returning, which may be nil.
func (c *workerController) advancePeerScan(returning *store.Worker) {
	if c.store.PeerScan == nil || c.work.peerScanCost >= peerScanBudget {
		return
	}
	scan := c.store.PeerScan.CloneVT()
	var peers []*store.Worker
	c.store.PeerScan = nil
	for index, w := range c.store.Workers.Ascend(scan.GetCursor()) {
		if c.work.peerScanCost >= peerScanBudget {
			scan.Cursor, c.store.PeerScan = index, scan
			break
		}
		c.work.peerScanCost++
		if w.Down && w != returning && !w.IsDraining() &&
			scan.GetFirstEvictionClockMs() <= w.EvictionClockMs && w.EvictionClockMs <= scan.GetLastEvictionClockMs() {
			peers = append(peers, w)
			c.work.peerScanCost += peerResetCost * store.CountIf(w.Evicted)
		}
	}
	c.protectPeers(peers, scan.GetWorker())
}
