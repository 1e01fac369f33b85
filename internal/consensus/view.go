package consensus

import (
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// enterView moves to the highest view that a usable lock and consecutive skip certificates justify. Among the locks
// that justify it, the oldest is selected: a later one is in a skipped view, and peers may lack its block.
func (c *Core) enterView() {
	base, entry, view := c.base, c.entry, c.view
	if base == c.root && view <= base.View {
		entry, view = c.findRootLock(), base.View
	}
	if entry != nil {
		view = max(view, c.findNextView(max(base.View, max(view, 1)-1)))
	}
	for _, later := range c.listRoundsFrom(view) {
		for candidate := range later.listLocks {
			locked := c.blocks[candidate.hash]
			if later.view >= view && locked.isValid() && c.isJustified(locked) && locked.Reaches(c.root.Position) {
				base, entry, view = locked, candidate, c.findNextView(later.view)
			}
		}
	}
	c.base, c.entry = base, entry
	if view > c.view {
		c.leaveViewsBefore(view)
	}
	c.reportView()
}

func (c *Core) leaveViewsBefore(view uint64) {
	c.reportViewEnd()
	for _, left := range c.listRoundsFrom(c.view) {
		if left.view >= view {
			break
		}
		if left.skipCertificate != nil {
			c.statistics.SkippedViews++
		}
	}
	c.view, c.horizon, c.mustAnnounce = view, max(c.horizon, view), true
	c.statistics.Views++
}

// findNextView returns the first view after view that has no skip certificate.
func (c *Core) findNextView(view uint64) uint64 {
	view++
	for _, later := range c.listRoundsFrom(view) {
		if later.view != view || later.skipCertificate == nil {
			break
		}
		view++
	}
	return view
}

// announceView sends the justification to the peers that may lack it: the faulty manager may have completed it only
// here. The leader is among them even if it has proposed, which it may have done early.
func (c *Core) announceView() {
	if !c.mustAnnounce {
		return
	}
	c.mustAnnounce = false
	behind := SelectPeer(c.getLeader())
	for index := range certificate.ManagerCount {
		if c.peers[index].view < c.view {
			behind |= SelectPeer(index)
		}
	}
	if c.entry == nil {
		c.sendMessage(behind, &peerpb.PeerMessage{Commit: c.highestCommit.commit})
	} else {
		pages := paginateJustification(c.buildJustification(c.entry, c.view))
		c.sendMessage(behind, &peerpb.PeerMessage{Justification: pages[len(pages)-1]})
	}
}
