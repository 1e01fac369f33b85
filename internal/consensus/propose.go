package consensus

import (
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// proposeBlock proposes a block if this manager leads and one is due, and reports whether it did. Only the first block
// of a view waits for the journal: after a restart, that record keeps the manager from proposing in the view again.
func (c *Core) proposeBlock() bool {
	if c.getLeader() != c.self {
		return false
	}
	current := c.addRound(c.view)
	parent := c.findProposalParent(current)
	if parent == nil || !c.isProposalDue(parent) {
		return false
	}
	var payload []byte
	if c.hasWindowSpace(parent, 1) {
		payload = c.application.BuildPayload(parent.execution.State)
	}
	header := certificate.Header{
		View: c.view, Height: getChildHeight(parent), ParentView: parent.View, ParentHash: parent.hash,
		IsOpen: !c.isTermOver(),
	}
	if !header.IsOpen {
		header.RejoinNonce = c.selectRejoinNonce()
	}
	message := current.own.signProposal(&c.signer, header, payload)
	if message == nil {
		return false
	}
	current.own.lastProposal, _ = decodeHeader(message.Header)
	c.timers.nextProposalAt = c.now.Add(c.getBlockInterval(parent))
	c.timers.proposedAt[header.Height%WindowBlocks] = c.now
	if !header.IsFirst() {
		c.sendProposal(message)
		return true
	}
	message.Justification = c.buildEntryJustification()
	current.own.firstProposal, c.journal.history.LastProposalView, c.mustAnnounce = current.own.lastProposal, c.view, false
	c.journalChain(parent)
	c.output.Blocks = append(c.output.Blocks, message)
	record := c.addSigningRecord()
	record.Proposals = append(record.Proposals, message.Header)
	c.journal.unsynced[len(c.journal.unsynced)-1].proposal = message
	return true
}

// getBlockInterval returns the pause after a proposal on parent. When commits take longer than the policy expects, it
// spreads the rest of the window over that time.
func (c *Core) getBlockInterval(parent *block) time.Duration {
	interval := c.policy.GetBlockInterval()
	if excess := int(parent.Height-c.root.Height) - proposalWindowBlocks/3; excess > 0 {
		interval += time.Duration(excess) * backpressurePause
	}
	return interval
}

// computeCongestionPause returns a leader's pause after an execution of cost, which grows while its blocks commit later
// than the network and one execution explain. The followers then execute more slowly than it does, and larger blocks
// cost them less for each command.
func (c *Core) computeCongestionPause(cost time.Duration) time.Duration {
	current := c.findRound(c.view)
	if current == nil || current.own.lastProposal.Height <= c.root.Height {
		return 0
	}
	if last := c.blocks[current.own.lastProposal.hash]; last.isValid() && last.execution.IsSaturated {
		return 0
	}
	oldestHeight := max(c.root.Height+1, current.own.firstProposal.Height)
	excess := c.now.Sub(c.timers.proposedAt[oldestHeight%WindowBlocks]) - c.policy.GetCommitDelay() - cost
	return min(max(excess, 0)/congestionPauseDivisor, 2*cost, maxCongestionPause)
}

// findProposalParent returns the valid block that the leader's next proposal would extend, or nil.
func (c *Core) findProposalParent(current *round) *block {
	if !c.maySignIn(current) || c.isSkipForced(c.view) {
		return nil
	}
	if c.journal.history.LastProposalView < c.view && c.entry != nil {
		return c.base
	}
	if parent := c.blocks[current.own.lastProposal.hash]; parent.isValid() && acceptsChildInView(parent) && c.hasWindowSpace(parent, 1) {
		return parent
	}
	return nil
}

// hasWindowSpace reports whether the chain up to the valid block parent fills less than 1/divisor of a leader's window.
func (c *Core) hasWindowSpace(parent *block, divisor int) bool {
	return !parent.endsEpoch() && int(parent.Height-c.root.Height) < proposalWindowBlocks/divisor && parent.uncommittedBytes < proposalWindowBytes/divisor
}

func (c *Core) isProposalDue(parent *block) bool {
	hasWork := func() bool { return c.hasWindowSpace(parent, 1) && c.application.HasWork(parent.execution.State) }
	if parent.View < c.view {
		expectedAt, isExpected := c.getFirstBlockTime()
		return hasWork() || isExpected && c.isDue(expectedAt)
	}
	return c.isDue(c.timers.nextProposalAt) && (hasWork() || !c.selectRejoinNonce().IsZero() && c.isTermOver())
}

// getFirstBlockTime returns from when the leader must propose the first block of the current view, even without work. Its
// commit settles all earlier votes, for which reads wait.
func (c *Core) getFirstBlockTime() (at time.Time, isExpected bool) {
	return c.timers.enteredAt, true
}

// isTermOver reports whether this manager has led the current view for long enough. A term starts with the view's first
// commit, so views do not rotate, and the uncommitted chain does not grow, while nothing commits.
func (c *Core) isTermOver() bool {
	if c.timers.termStartedAt.IsZero() {
		return false
	}
	term := c.policy.GetOwnTerm(c.now)
	if !c.selectRejoinNonce().IsZero() && c.mayShortenTerm() {
		term = min(term, rejoinTerm)
	}
	return c.isDue(c.timers.termStartedAt.Add(term))
}

func (c *Core) mayShortenTerm() bool {
	return c.rejoinTermsRenewedAt.Sub(c.now) <= (rejoinTermBurst-1)*rejoinTermInterval
}

// recordRejoinTerm counts a term of any leader that has ended with a nonce, so that all leaders share one limit.
func (c *Core) recordRejoinTerm() {
	if c.mayShortenTerm() {
		c.rejoinTermsRenewedAt = getLatest(c.rejoinTermsRenewedAt, c.now).Add(rejoinTermInterval)
	}
}

// selectRejoinNonce returns a nonce that waits for a block. The choice rotates, so a faulty manager cannot starve
// a peer.
func (c *Core) selectRejoinNonce() certificate.Hash {
	for offset := range uint64(certificate.ManagerCount) {
		if nonce := c.peers[(c.view/certificate.ManagerCount+offset)%certificate.ManagerCount].rejoinNonce; !nonce.IsZero() {
			return nonce
		}
	}
	return certificate.Hash{}
}

// sendProposal sends the leader's block before it executes it, so that all four execute in parallel.
func (c *Core) sendProposal(message *peerpb.Block) {
	// Only a payload above the limit is refused here. The peers refuse it too, and end the view.
	c.reportInvalid(FromLog, c.receiveLocalBlock(FromLog, message, journalVoucher))
	if proposed := c.blocks[certificate.HashHeader(message.Header.Header)]; proposed != nil {
		proposed.isJournaled = proposed.header.IsFirst()
	}
	c.sendMessage(AllManagers, &peerpb.PeerMessage{Block: &peerpb.Block{
		Header: message.Header, Payload: message.Payload, Justification: c.sendLaterPages(AllManagers, message.Justification),
	}})
}
