package consensus

import (
	"maps"
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// The lock on a last block can take the longest round trip. So that commands do not wait for it, the next leader proposes
// as soon as it has voted for that block. Such an early chain is unjustified until the lock exists: no manager votes
// for it, uses a lock on it or journals it. Its first block is empty, so a follower needs to keep only the header.

// findEarlyRound returns the next view if this manager leads it, and has voted for the last block of the current one.
func (c *Core) findEarlyRound() (next *round, last *block) {
	current, view := c.addRound(c.view), c.findNextView(c.view)
	// The floor of a rejoin covers no view beyond MaxEarlySkips.
	if peerpb.GetLeader(view) != c.self || view > c.view+MaxEarlySkips || !c.hasUncommittedVote(current) {
		return nil, nil
	}
	last = c.blocks[current.own.getLastVote().header.hash]
	if !last.isValid() || !last.isLast || last.endsEpoch() || !c.policy.MayProposeEarly() {
		return nil, nil
	}
	return c.addRound(view), last
}

// isJustified reports whether the valid block target does not descend from an early block that still lacks its lock.
func (c *Core) isJustified(target *block) bool {
	first := target.earlyAncestor
	return first == nil || first.parentLock != nil || c.root.Reaches(first.Position)
}

// justifyEarlyBlocks completes the early first blocks whose lock has arrived: this manager's own, and that of the
// current view's leader.
func (c *Core) justifyEarlyBlocks() {
	if own := c.findUnjustifiedBlock(); own != nil {
		own.parentLock, _ = c.findParentLock(FromLog, &own.header, nil)
		c.discardAbandonedChain(own)
	}
	current := c.findRound(c.view)
	if current == nil || len(current.slots) == 0 {
		return
	}
	first := current.slots[0]
	if !first.header.IsFirst() || first.header.PayloadSize != 0 || c.blocks[first.hash] != nil {
		return
	}
	c.reportInvalid(c.getLeader(), c.receiveBlock(c.getLeader(), first.verifiedHeader, &peerpb.Block{Header: first.signed}, 0))
	if added := c.blocks[first.hash]; added != nil {
		added.timing.ArrivedAt = first.arrivedAt
	}
}

// discardAbandonedChain deletes the early block first and its descendants if this manager has closed or left their view
// without the lock. A follower may hold that lock, and its vote may make one of them the base. The manager then
// fetches them like any missing block, with their justification.
func (c *Core) discardAbandonedChain(first *block) {
	isAbandoned := c.view > first.View || c.addRound(first.View).own.closingVote != nil
	if isAbandoned && !c.isJustified(first) {
		maps.DeleteFunc(c.blocks, func(_ certificate.Hash, held *block) bool { return held.earlyAncestor == first })
	}
}

// findUnjustifiedBlock returns this manager's newest first block if that is early and lacks its lock, or nil.
func (c *Core) findUnjustifiedBlock() *block {
	newest := c.findRound(c.journal.history.LastProposalView)
	if newest == nil {
		return nil
	}
	if first := c.blocks[newest.own.firstProposal.hash]; first != nil && !c.isJustified(first) {
		return first
	}
	return nil
}

// withdrawEarlyBlock resigns from the view of an early block once the previous leader has signed a fork, which is the
// only way to keep the lock from forming.
func (c *Core) withdrawEarlyBlock() {
	first := c.findUnjustifiedBlock()
	if first == nil {
		return
	}
	if previous := c.findRound(first.header.ParentView); previous != nil && previous.hasFaultyLeader {
		c.sendComplaint(c.addRound(first.View))
	}
}

// hasLostProposals reports whether the commit of another branch of a fork has removed this manager's early blocks in current.
func (c *Core) hasLostProposals(current *round) bool {
	last := current.own.lastProposal
	if c.root.Reaches(last.Position) || c.blocks[last.hash] != nil {
		return false
	}
	return !slices.ContainsFunc(c.journal.unsynced, func(waiting unsyncedRecord) bool { return waiting.proposal != nil })
}
