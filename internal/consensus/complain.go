package consensus

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// Complaints bind nobody, so nothing in this file or in timers.go affects safety.

func (c *Core) complain(current *round) {
	if current.complaints[c.self] == nil {
		current.complaints[c.self] = c.signer.SignComplaint(current.view)
		c.sendMessage(AllManagers, &api.PeerMessage{Complaints: current.listComplaints()})
	}
}

// complainEarly complains about the views that need no timer to be given up.
func (c *Core) complainEarly() {
	if c.IsFarBehind() || c.isOver(c.view) {
		return
	}
	current, leader := c.addRound(c.view), c.getLeader()
	hasRestarted := c.journal.history.LastProposalView >= c.view && current.own.lastProposal.signed == nil
	if current.hasFaultyLeader || leader == c.self && (hasRestarted || c.isSkipForced(c.view)) {
		c.complain(current)
	}
	// The policy may skip only the views right after a commit. Otherwise managers that disagree about the leaders,
	// each seconded by the faulty one, could skip every view.
	lastSkippable := c.root.View + MaxEarlySkips
	unavailable := c.policy.FindOnlyUnavailablePeer(c.now)
	for view := c.view; view <= c.view+MaxEarlySkips; view++ {
		if peer := certificate.GetLeader(view); peer == unavailable || view <= lastSkippable && c.policy.IsExcluded(c.now, peer) {
			c.skipEarly(view)
		}
	}
	if c.root.View != c.view {
		return
	}
	// A leader chooses its successor by complaining about the views between, and the others second that.
	for view := c.view + 1; view < lastSkippable; view++ {
		later := c.findRound(view)
		switch {
		case later != nil && later.complaints[c.self] != nil:
		case leader == c.self && c.policy.IsPassedOver(c.now, certificate.GetLeader(view)),
			leader != c.self && later != nil && later.complaints[leader] != nil && !c.leavesNoSuccessor(view):
			c.skipEarly(view)
		default:
			return
		}
	}
}

// leavesNoSuccessor reports whether skipping view would make the current leader the next one too.
func (c *Core) leavesNoSuccessor(view uint64) bool {
	for later := view + 1; later <= c.view+MaxEarlySkips; later++ {
		if other := c.findRound(later); other == nil || !other.isSkippedEarly {
			return false
		}
	}
	return true
}

func (c *Core) skipEarly(view uint64) {
	skipped := c.addRound(view)
	skipped.isSkippedEarly = true
	c.complain(skipped)
}
