package consensus

import (
	"github.com/quorate/quorate/internal/consensus/leadership"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// A complaint does not restrict its signer, so nothing in this file affects safety.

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
	current := c.addRound(c.view)
	hasRestarted := c.journal.history.LastProposalView >= c.view && current.own.lastProposal.signed == nil
	mustResign := c.getLeader() == c.self && (hasRestarted || c.hasLostProposals(current) || c.isSkipForced(c.view))
	// By voiding its successor's early blocks, a leader could get the next view too.
	isLeaderFaulty := current.hasFaultyLeader || c.policy.IsProvenFaulty(c.getLeader())
	if mustResign || isLeaderFaulty || c.policy.HasLeaderFailed() {
		c.sendComplaint(current)
	}
	c.withdrawEarlyBlock()
	// Once the view is ending, other managers may be in the next one, where a complaint deposes its leader.
	isEnding := current.lastHeader.signed != nil || current.hasEnoughComplaints() || c.highestCommit.View > c.view
	if c.policy.MayChooseSuccessor(c.now) && !isEnding {
		c.selectSuccessor()
	}
}

// selectSuccessor lets the leader choose its successor by complaining about the views between. The others always support
// that: with a lone honest complaint, the faulty manager could end such a view at a time of its choice.
//
// Only a term allows that choice, and it leaves a view of another manager. So nobody can have every view skipped.
func (c *Core) selectSuccessor() {
	leader, successor := c.getLeader(), leadership.NoPeer
	if leader == c.self {
		successor = c.policy.ChooseSuccessor(c.now)
	}
	for view := c.view + 1; view < c.view+MaxEarlySkips && peerpb.GetLeader(view) != successor; view++ {
		later := c.findRound(view)
		if successor == leadership.NoPeer && (later == nil || later.complaints[leader] == nil) {
			return
		}
		c.sendComplaint(c.addRound(view))
	}
}
