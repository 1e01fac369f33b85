package consensus

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// maySignIn reports whether the manager may still sign a vote in view. Apart from breakTie, it is the only guard
// of one vote per view.
func (c *Core) maySignIn(view uint64) bool {
	if !c.isVoting || view < c.lowestView || view <= c.history.Floor {
		return false
	}
	current := c.findRound(view)
	if current == nil {
		return view > c.root.view
	}
	return !current.hasVoted(c.self)
}

// isSkipForced reports whether view follows the floor of a rejoin.
func (c *Core) isSkipForced(view uint64) bool {
	return c.history.Floor != 0 && view == c.history.Floor+1
}

// mayVoteIn reports whether a block vote in view is allowed and useful.
func (c *Core) mayVoteIn(view uint64) bool {
	if view > c.view || view+lateVoteViews < c.horizon && view != c.view || !c.maySignIn(view) || c.isSkipForced(view) {
		return false
	}
	current := c.findRound(view)
	return current == nil || current.skipCertificate == nil
}

func (c *Core) hasProposed(view uint64) bool {
	current := c.findRound(view)
	return certificate.GetLeader(view) == c.self && current != nil && current.header != nil
}

func (c *Core) maySkip(view uint64) bool { return c.maySignIn(view) && !c.hasProposed(view) }

// signMessages signs all that is due, so that one sync covers it.
func (c *Core) signMessages() {
	c.trackUnsettledWork()
	if !c.isVoting {
		c.breakTie()
		return
	}
	for _, current := range c.listRoundsFrom(max(c.view, lateVoteViews) - lateVoteViews) {
		if current.validBlock != nil && c.mayVoteIn(current.view) {
			c.castBlockVote(current)
		}
	}
	if forced := c.history.Floor + 1; c.isSkipForced(forced) && c.maySkip(forced) {
		c.castSkipVote(forced)
	}
	// A skip vote is never more than one view early. The floor of a rejoin relies on that.
	for view := c.view; view <= c.view+1; view++ {
		if c.maySkip(view) && c.shouldSkip(view) {
			c.castSkipVote(view)
		}
	}
	if c.shouldPropose() {
		c.proposeBlock()
	}
}

// breakTie casts the one vote that a rejoining manager may cast. If the leader has given the other two non-leaders
// different blocks, only this manager's vote can end the view. A rejoin needs a commit, so without that vote the
// cluster would never commit again, even after the leader had become honest.
func (c *Core) breakTie() {
	current, leader := c.findRound(c.view), certificate.GetLeader(c.view)
	if c.firstUnsignedView == 0 || c.view < c.firstUnsignedView || current == nil || leader == c.self || current.hasVoted(c.self) {
		return
	}
	var votedBlocks []certificate.Hash
	for signer, vote := range current.blockVotes {
		if vote != nil && signer != leader {
			votedBlocks = append(votedBlocks, current.votedBlocks[signer])
		}
	}
	if len(votedBlocks) == lockVoteCount && votedBlocks[0] != votedBlocks[1] {
		c.castSkipVote(c.view)
	}
}

// shouldSkip reports whether view is to be skipped without waiting for the timer.
func (c *Core) shouldSkip(view uint64) bool {
	current := c.findRound(view)
	if current != nil && current.skipCertificate != nil {
		return false
	}
	if current != nil && (current.hasInvalidBlock || len(current.listSkipVotes()) >= certificate.Witnesses) {
		return true
	}
	// A proposal that has already arrived costs no waiting, and a vote for it helps it commit.
	hasProposal := view == c.view && current != nil && !current.proposalAt.IsZero()
	return !hasProposal && certificate.GetLeader(view) == c.policy.selectSkippedLeader(c.now)
}

// trackUnsettledWork notes when a commit is needed although the application has no work: for a locked block, for the
// read wait of a manager that has voted, for a rejoin, or as the first of an epoch.
func (c *Core) trackUnsettledWork() {
	isUnsettled := c.root.commit == nil || c.tip != c.root || c.lastBlockVoteView > c.root.view || !c.selectRejoinNonce().IsZero()
	if !isUnsettled {
		c.unsettledSince = time.Time{}
	} else if c.unsettledSince.IsZero() {
		c.unsettledSince = c.now
	}
}

// getSettlementTime returns when the leader proposes for unsettled work alone. It waits, because the commit of the
// previous view normally follows its lock, and proposing at once would chain empty blocks forever.
func (c *Core) getSettlementTime() time.Time {
	return getLater(c.enteredAt, c.unsettledSince).Add(c.policy.getCommitGrace())
}

func getLater(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}

// acceptsPayload reports whether an honest leader puts work into a child of parent.
func (c *Core) acceptsPayload(parent *block) bool {
	return parent.execution.NextManagers == nil && c.getDepth(parent) < maxUncommittedDepth
}

func (c *Core) shouldPropose() bool {
	if certificate.GetLeader(c.view) != c.self || !c.maySkip(c.view) || c.isSkipForced(c.view) || c.highestCheckpoint.View >= c.view {
		return false
	}
	if c.acceptsPayload(c.tip) && c.application.HasWork(c.tip.execution.State) {
		return true
	}
	return !c.unsettledSince.IsZero() && c.isDue(c.getSettlementTime())
}

// selectRejoinNonce returns a nonce that waits for a block. The choice rotates, so a liar cannot crowd out a peer.
func (c *Core) selectRejoinNonce() certificate.Hash {
	for offset := range uint64(certificate.ManagerCount) {
		if nonce := c.peers[(c.view/certificate.ManagerCount+offset)%certificate.ManagerCount].rejoinNonce; !nonce.IsZero() {
			return nonce
		}
	}
	return certificate.Hash{}
}

// addSignature returns the record of this Step's signatures.
func (c *Core) addSignature() *api.SigningRecord {
	if c.output.Signed == nil {
		c.output.Signed = &api.SigningRecord{History: c.history}
	}
	return c.output.Signed
}

func (c *Core) proposeBlock() {
	var payload []byte
	if c.acceptsPayload(c.tip) {
		payload = c.application.BuildPayload(c.tip.execution.State)
	}
	message := c.signer.SignProposal(certificate.Header{
		View: c.view, Height: getChildHeight(c.tip), ParentView: c.tip.view, ParentHash: c.tip.hash, RejoinNonce: c.selectRejoinNonce(),
	}, payload, c.buildJustification(c.tip, c.view))
	c.recordHeader(c.addRound(c.view), message.Header)
	c.history.LastProposalView = max(c.history.LastProposalView, c.view)
	record := c.addSignature()
	record.Proposals = append(record.Proposals, message.Header)
	c.sendMessage(AllManagers, &api.PeerMessage{Block: message})
	c.mustAnnounce = false
	// Only a payload above the limit fails here. The peers refuse it too, and skip the view.
	if verified, err := c.verifyHeader(FromLog, message.Header); err == nil {
		proposed := c.admitHeader(FromLog, nil, verified)
		c.storePayload(FromLog, proposed, message)
		c.logBlock(proposed)
	}
}

func (c *Core) castBlockVote(current *round) {
	target := current.validBlock
	c.history.LastBlockVoteView = max(c.history.LastBlockVoteView, current.view)
	if target.checkpoint.EndsEpoch() {
		c.history.LastEndingVoteView = max(c.history.LastEndingVoteView, current.view)
	}
	current.votedAt = c.now
	c.relayBlock(current)
	c.castVote(current, c.signer.SignBlockVote(target.checkpoint, target.signedHeader), target.hash)
}

// relayBlock sends a block to the next leader, who would look slow if this one withheld it.
//
// One relay of a large block suffices: a lock without the next leader's vote holds the votes of both other followers,
// and the relay precedes its sender's vote on the same stream. If the usual relayer's vote is a skip, the other relays.
func (c *Core) relayBlock(current *round) {
	target, next := current.validBlock, certificate.GetLeader(current.view+1)
	usualRelayer := certificate.GetLeader(current.view + 2)
	isRelayer := len(target.message.GetPayload()) <= maxDoubleRelayBytes || c.self == usualRelayer || current.skipVotes[usualRelayer] != nil
	if isRelayer && current.view == c.view && !c.hasProposed(current.view) && !target.isFinal && !target.holders.Contains(next) &&
		c.policy.getDistance(next) >= minRelayRoundTrip {
		c.sendMessage(SelectPeer(next), &api.PeerMessage{Block: target.message})
	}
}

func (c *Core) castSkipVote(view uint64) {
	c.history.LastSkipVoteView = max(c.history.LastSkipVoteView, view)
	c.addSignature().Justification = c.buildJustification(c.tip, c.view)
	c.castVote(c.addRound(view), c.signer.SignSkipVote(view), certificate.Hash{})
}

func (c *Core) castVote(current *round, vote *api.Vote, blockHash certificate.Hash) {
	record := c.addSignature()
	record.Votes = append(record.Votes, vote)
	c.recordVote(current, vote, blockHash)
	c.sendMessage(AllManagers, &api.PeerMessage{Vote: vote})
}

// runViewTimer casts a skip vote if the leader is overdue, and reports whether it did. It runs only while work waits.
func (c *Core) runViewTimer() bool {
	if !c.isVoting || c.IsFarBehind() {
		return false
	}
	var startedAt time.Time
	leader, timeout := certificate.GetLeader(c.view), c.GetTimeout()
	if c.acceptsPayload(c.tip) {
		if arrival, found := c.application.GetOldestPending(c.tip.execution.State); found {
			startedAt = getLater(c.enteredAt, arrival)
			if current := c.addRound(c.view); current.proposalAt.IsZero() {
				current.startedAt = startedAt
			}
		}
	}
	isUnsettled := !c.unsettledSince.IsZero()
	if isUnsettled && (startedAt.IsZero() || c.getSettlementTime().Before(startedAt)) {
		startedAt = c.getSettlementTime()
	}
	if startedAt.IsZero() {
		return false
	}
	startedAt = getLater(startedAt, c.stalledAt)
	if !c.maySkip(c.view) {
		if c.isDue(startedAt.Add(timeout)) {
			c.resendPeriodically(AllManagers)
		}
		return false
	}
	current := c.addRound(c.view)
	if c.countFailedRotations() == 0 && !current.startedAt.IsZero() && current.proposalAt.IsZero() {
		startedAt, timeout = getLater(current.startedAt, c.stalledAt), min(timeout, c.policy.getProbationDeadline(c.now, leader))
	}
	if !c.isDue(startedAt.Add(timeout)) {
		return false
	}
	c.statistics.Timeouts++
	// The liar can start the timer for unsettled work at the followers alone, so only the application's work blames.
	current.hasTimedOut = !current.startedAt.IsZero() && c.now.Sub(current.startedAt) >= timeout
	c.castSkipVote(c.view)
	return true
}
