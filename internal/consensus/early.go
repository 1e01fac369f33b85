package consensus

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// A leader proposes as soon as it has voted for the parent, before the certificates that justify its view exist. Every
// manager holds such an early proposal aside until it has those certificates, so the rules for a vote are unchanged. A
// leader whose early proposal is not justified soon after it enters its view votes to skip it. journal/early-proposals.md has
// the argument.

// earlyProposal is a block that waits for its justification.
type earlyProposal struct {
	message   *api.Block
	header    certificate.Header
	arrivedAt time.Time
}

// selectEarlyProposal returns the view in which this manager may propose early and the parent, or a nil parent.
func (c *Core) selectEarlyProposal() (view uint64, parent *block) {
	current := c.findRound(c.view)
	switch {
	case current == nil:
		return 0, nil
	case current.blockVotes[c.self] != nil:
		parent = current.validBlock
	case c.isSkipExpected(c.view):
		parent = c.tip
	}
	if view = c.view + 1; c.isSkipExpected(view) {
		view++
	}
	if parent == nil || !c.mayProposeIn(view) || !c.acceptsPayload(parent) || !c.application.HasWork(parent.execution.State) {
		return 0, nil
	}
	return view, parent
}

// isSkipExpected reports whether this manager has voted to skip view, and the previous view of the same leader was
// skipped. Its own suspicion is not enough: the others may not share it.
func (c *Core) isSkipExpected(view uint64) bool {
	current := c.findRound(view)
	if current == nil || current.skipVotes[c.self] == nil || view <= certificate.ManagerCount {
		return false
	}
	previous := c.findRound(view - certificate.ManagerCount)
	return previous != nil && previous.skipCertificate != nil
}

// holdEarlyProposal keeps the first unjustified block that the leader of a near view has sent itself.
func (c *Core) holdEarlyProposal(from int, message *api.Block, header certificate.Header) {
	if from != certificate.GetLeader(header.View) || header.View < c.view || header.View > c.view+maxHeldViews {
		return
	}
	if current := c.addRound(header.View); current.early == nil {
		c.recordHeader(current, message.Header)
		current.early = &earlyProposal{message: message, header: header, arrivedAt: c.now}
	}
}

// admitEarlyProposals passes on the held blocks whose certificates have arrived.
func (c *Core) admitEarlyProposals() {
	for view := max(c.root.view+1, max(c.view, lateVoteViews)-lateVoteViews); view <= c.view+maxHeldViews; view++ {
		current := c.findRound(view)
		if current == nil || current.early == nil || c.IsFarBehind() || c.findJustifiedParent(&current.early.header) == nil {
			continue
		}
		early, leader := current.early, certificate.GetLeader(view)
		current.early = nil
		c.reportInvalid(leader, c.receiveBlock(leader, early.message))
		if current.proposalAt.After(early.arrivedAt) {
			current.proposalAt = early.arrivedAt
		}
	}
}

// hasUnjustifiedProposal reports whether this manager has proposed in view, and cannot vote for that block: its
// certificates are missing, or a restart has lost it. An early proposal is logged only once it is justified.
func (c *Core) hasUnjustifiedProposal(view uint64) bool {
	if !c.hasProposed(view) {
		return false
	}
	proposed := c.blocks[certificate.HashHeader(c.findRound(view).header.Header)]
	return proposed == nil || proposed.message == nil
}
