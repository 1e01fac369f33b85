package consensus

import (
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// proposeBlock proposes a block if this manager leads and one is due, and reports whether it did. Only the first block
// of a view waits for the journal: after a restart, that record keeps the manager from proposing in the view again.
func (c *Core) proposeBlock() bool {
	current, base := c.findOwnRound()
	if current == nil {
		return false
	}
	parent := c.findProposalParent(current, base)
	if parent == nil || (parent.View == current.view && !c.isProposalDue(parent)) {
		return false
	}
	header := certificate.Header{View: current.view, Height: getChildHeight(parent), ParentView: parent.View, ParentHash: parent.hash}
	isEarly := current.view > c.view
	var payload []byte
	if c.hasWindowSpace(parent, 1) && (!isEarly || !header.IsFirst()) {
		payload = c.application.BuildPayload(parent.execution.State, getBulkBudget(parent))
	}
	header.IsOpen = !c.isTermOver() || !c.isJustified(parent)
	if !header.IsOpen {
		header.RejoinNonce = c.selectRejoinNonce()
	}
	message := current.own.signProposal(&c.signer, header, payload)
	if message == nil {
		return false
	}
	current.own.lastProposal, _ = decodeHeader(message.Header)
	c.policy.RecordProposal(c.now, header.IsFirst())
	if !header.IsFirst() {
		c.sendProposal(message)
		return true
	}
	current.own.firstProposal, c.journal.history.LastProposalView = current.own.lastProposal, current.view
	if !isEarly {
		message.Justification, c.mustAnnounce = c.buildEntryJustification(), false
		c.journalChain(parent)
		c.output.Blocks = append(c.output.Blocks, message)
	}
	record := c.addSigningRecord()
	record.Proposals = append(record.Proposals, message.Header)
	c.journal.unsynced[len(c.journal.unsynced)-1].proposal = message
	return true
}

// findOwnRound returns the view in which this manager may propose, or nil. base is the parent of its first block, or nil.
func (c *Core) findOwnRound() (own *round, base *block) {
	switch {
	case c.getLeader() != c.self:
		return c.findEarlyRound()
	case c.entry == nil:
		return c.addRound(c.view), nil
	}
	return c.addRound(c.view), c.base
}

// findProposalParent returns the valid block that the leader's next proposal in current would extend, or nil.
func (c *Core) findProposalParent(current *round, base *block) *block {
	if !c.maySignIn(current) || c.isSkipForced(current.view) {
		return nil
	}
	if c.journal.history.LastProposalView < current.view {
		return base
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

// getBulkBudget returns how much bulk data a child of the valid block parent may start to include. The rest of the
// window stays free for small commands, which therefore never wait for a commit.
func getBulkBudget(parent *block) int { return bulkWindowBytes - parent.uncommittedBytes }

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
	if proposed := c.blocks[certificate.HashHeader(message.Header.Header)]; proposed != nil && proposed.header.IsFirst() {
		proposed.isJournaled = message.Justification != nil
		if !proposed.isJournaled {
			proposed.earlyAncestor = proposed
		}
	}
	c.sendMessage(AllManagers, &peerpb.PeerMessage{Block: &peerpb.Block{
		Header: message.Header, Payload: message.Payload, Justification: c.sendLaterPages(AllManagers, message.Justification),
	}})
}
