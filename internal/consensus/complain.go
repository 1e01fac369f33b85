package consensus

import (
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus/leadership"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// A complaint does not restrict its signer, so nothing in this file or in timers.go affects safety.

func (c *Core) sendComplaint(current *round) {
	if current.complaints[c.self] == nil {
		current.complaints[c.self] = c.signer.SignComplaint(current.view)
		c.sendMessage(AllManagers, &peerpb.PeerMessage{Complaints: current.listComplaints()})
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
		c.sendComplaint(current)
	}
	// The policy may skip only the views right after a commit. Otherwise managers that disagree about the leaders,
	// each supported by the faulty one, could skip every view.
	lastSkippable := c.root.View + MaxEarlySkips
	unavailable := c.policy.FindOnlyUnavailablePeer(c.now)
	for view := c.view; view <= c.view+MaxEarlySkips; view++ {
		if peer := peerpb.GetLeader(view); peer == unavailable || view <= lastSkippable && c.policy.IsExcluded(c.now, peer) {
			c.skipEarly(view)
		}
	}
	if c.root.View == c.view {
		c.selectSuccessor()
	}
	// A leader that has had a term does not succeed itself, whichever views it has caused to be skipped.
	isRepeated := c.view == c.root.View+certificate.ManagerCount && c.root.View > 0
	if isRepeated && !c.policy.IsExcluded(c.now, peerpb.GetLeader(c.view+1)) {
		c.skipEarly(c.view)
	}
}

// selectSuccessor lets the leader choose its successor by complaining about the views between. The others always support
// that: with a lone honest complaint, the faulty manager could end such a view at a time of its choice.
func (c *Core) selectSuccessor() {
	leader, successor := c.getLeader(), leadership.NoPeer
	if leader == c.self {
		successor = c.policy.GetOwnSuccessor(c.now)
	} else if current := c.addRound(c.view); current.lastHeader.signed != nil || current.hasEnoughComplaints() || c.highestCommit.View > c.view {
		// Other managers may be in the next view already, where a complaint deposes its leader.
		return
	}
	for view := c.view + 1; view < c.view+MaxEarlySkips && peerpb.GetLeader(view) != successor; view++ {
		if later := c.findRound(view); successor == leadership.NoPeer && (later == nil || later.complaints[leader] == nil) {
			return
		}
		c.skipEarly(view)
	}
}

// isLateSuccessorChoice reports whether the complaints about the current view may be the previous leader's choice of a
// successor, supported by a manager that had not yet seen the previous view end. They then do not count against the
// leader.
func (c *Core) isLateSuccessorChoice(current *round) bool {
	previous := peerpb.GetLeader(c.timers.previousView)
	return previous != c.getLeader() && current.complaints[previous] != nil && current.complaints[c.self] == nil &&
		c.now.Sub(c.timers.enteredAt) <= c.policy.GetLongestResponseTime(previous)
}

func (c *Core) skipEarly(view uint64) {
	skipped := c.addRound(view)
	skipped.isSkippedEarly = true
	c.sendComplaint(skipped)
}
