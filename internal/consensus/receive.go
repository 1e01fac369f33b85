package consensus

import (
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// Receive handles the block, vote, justification, commit certificate and block request in message, which arrived from
// manager from at arrivedAt. The Core keeps parts of message. Its reaction comes with the next Step.
func (c *Core) Receive(arrivedAt time.Time, from int, message *api.PeerMessage) {
	if message.Epoch != c.managers.Epoch() {
		return
	}
	c.now = arrivedAt
	c.reportInvalid(from, c.receiveCommit(from, message.Commit, maxHeightsAhead))
	if message.Block != nil {
		c.reportInvalid(from, c.receiveBlock(from, message.Block))
	}
	if message.Vote != nil && !c.IsFarBehind() {
		c.reportInvalid(from, c.receiveVote(from, message.Vote))
	}
	if message.FinalizeVote != nil {
		c.reportInvalid(from, c.receiveFinalizeVote(from, message.FinalizeVote))
	}
	if message.Justification != nil {
		c.reportInvalid(from, c.receiveJustification(from, message.Justification, true))
		c.raisePeerView(from, message.Justification.View)
	}
	if len(message.BlockRequest) == len(certificate.Hash{}) {
		c.serveBlock(from, certificate.Hash(message.BlockRequest))
	}
}

// ReceiveFinal handles one entry of catch-up: a commit certificate, or a block that an earlier entry has shown to be
// final. It ignores the certificates of other epochs.
func (c *Core) ReceiveFinal(now time.Time, from int, entry *api.SyncEntry) {
	c.now = now
	c.reportInvalid(from, c.receiveCommit(from, entry.GetCommit(), maxCatchUpBatch))
	if entry.GetBlock() == nil {
		return
	}
	if target := c.blocks[certificate.HashHeader(entry.Block.Header.GetHeader())]; target != nil && target.isFinal {
		c.reportInvalid(from, c.receiveBlock(from, entry.Block))
	}
}

func (c *Core) reportInvalid(from int, err error) {
	if err != nil {
		c.statistics.InvalidMessages++
		c.policy.SuspectPeer(c.now, from, "sent an invalid message: "+err.Error())
	}
}

func (c *Core) raisePeerView(from int, view uint64) {
	c.peers[from].view = max(c.peers[from].view, view)
}

func (c *Core) receiveCommit(from int, commit *api.CommitCertificate, maxBlocks uint64) error {
	if commit == nil {
		return nil
	}
	checkpoint, err := certificate.DecodeCheckpoint(commit.Checkpoint)
	if err != nil || checkpoint.Epoch != c.managers.Epoch() {
		return err
	}
	if checkpoint.View <= c.root.view {
		if current := c.findRound(checkpoint.View); current == nil || !current.committedAt.IsZero() {
			return nil
		}
	}
	if from == FromLog {
		maxBlocks = max(maxBlocks, checkpoint.Height)
	} else if commit, checkpoint, err = VerifyCommit(c.signer.Scheme, c.managers, commit); err != nil {
		return err
	}
	c.acceptCommit(SelectPeer(from), commit, checkpoint, maxBlocks)
	return nil
}

func (c *Core) receiveVote(from int, vote *api.Vote) error {
	if from != FromLog && vote.View > c.horizon+maxViewsAhead || vote.View <= c.root.view && c.findRound(vote.View) == nil {
		return nil
	}
	verified, err := c.verifyVote(from, vote, vote.Header)
	if err != nil {
		return err
	}
	current := c.addRound(vote.View)
	if verified.vote.Header != nil {
		c.admitHeader(from, current, verified.header)
		c.raisePeerView(from, vote.View)
	}
	c.recordVotes(current, verified)
	return nil
}

func (c *Core) recordVotes(current *round, votes ...verifiedVote) []*api.Vote {
	recorded := make([]*api.Vote, len(votes))
	for index, verified := range votes {
		if recorded[index] = verified.vote; verified.vote.Header != nil {
			c.recordHeader(current, verified.vote.Header)
		}
		c.recordVote(current, verified.vote, verified.header.hash)
	}
	return recorded
}

// receiveJustification records the certificates in justification. Each contains an honest vote, so none can be far
// ahead of the honest managers. The block of the lock counts against the sender's quota if isCharged.
func (c *Core) receiveJustification(from int, justification *api.Justification, isCharged bool) error {
	if err := c.receiveCommit(from, justification.GetCommit(), maxHeightsAhead); err != nil {
		return err
	}
	view, skipCount := justification.GetView(), uint64(len(justification.GetSkips()))
	if view <= c.root.view || c.IsFarBehind() && from != FromLog {
		return nil
	}
	if skipCount >= view {
		return fmt.Errorf("justification of view %d has %d skip certificates", view, skipCount)
	}
	parentView := view - skipCount - 1
	for index, skip := range justification.Skips {
		if err := c.receiveSkipCertificate(from, skip, parentView+1+uint64(index)); err != nil {
			return err
		}
	}
	if justification.Lock == nil || parentView <= c.root.view {
		return nil
	}
	header, votes, err := c.verifyLock(from, justification.Lock)
	if err != nil {
		return err
	}
	if header.header.View != parentView {
		return fmt.Errorf("justification of view %d has a lock of view %d, expected %d", view, header.header.View, parentView)
	}
	c.horizon = max(c.horizon, view)
	var referrer *round
	if isCharged {
		referrer = c.addRound(view)
	}
	locked, current := c.admitHeader(from, referrer, header), c.addRound(parentView)
	c.recordHeader(current, header.signed)
	if recorded := c.recordVotes(current, votes...); locked != nil && locked.lock == nil {
		locked.lock = buildLock(header.signed, recorded)
	}
	return nil
}

func (c *Core) receiveSkipCertificate(from int, skip *api.SkipCertificate, view uint64) error {
	if current := c.findRound(view); view <= c.root.view || current != nil && current.skipCertificate != nil {
		return nil
	}
	votes, err := c.verifySkipCertificate(from, skip, view)
	if err != nil {
		return err
	}
	current := c.addRound(view)
	current.skipCertificate = &api.SkipCertificate{Votes: c.recordVotes(current, votes...)}
	c.horizon = max(c.horizon, view+1)
	return nil
}

// receiveBlock keeps a block that is final or justified. The signature of the leader does not cover the
// justification, so a missing one says nothing about the block: a relay may have removed it.
func (c *Core) receiveBlock(from int, message *api.Block) error {
	verified, err := c.verifyHeader(from, message.Header)
	if err != nil {
		return err
	}
	header, known := &verified.header, c.blocks[verified.hash]
	if header.View <= c.root.view || known != nil && (known.message != nil || known.status != blockPending) {
		return nil
	}
	// A block that this manager has requested may bring its parent along outside the quota.
	if err := c.receiveJustification(from, message.Justification, known == nil || known.requestedAt.IsZero()); err != nil {
		return err
	}
	stored := &api.Block{Header: verified.signed, Payload: message.Payload}
	if parent := c.findJustifiedParent(header); parent != nil && (!c.IsFarBehind() || from == FromLog) {
		stored.Justification = c.buildJustification(parent, header.View)
	} else if known == nil || !known.isFinal {
		return nil
	}
	if uint64(len(message.Payload)) != header.PayloadSize || from != FromLog && certificate.HashPayload(message.Payload) != header.PayloadHash {
		return fmt.Errorf("payload does not match the header of view %d", header.View)
	}
	current := c.addRound(header.View)
	c.recordHeader(current, verified.signed)
	target := c.admitHeader(from, current, verified)
	if target == nil {
		return nil
	}
	c.storePayload(from, target, stored)
	target.isLogged = from == FromLog
	if target.isFinal {
		c.markFinal(target)
	} else if current.proposalAt.IsZero() && from != FromLog {
		current.proposalAt = c.now
	}
	c.raisePeerView(from, header.View)
	return nil
}

// findJustifiedParent returns the parent of header if it has a lock and every view since has a skip certificate.
func (c *Core) findJustifiedParent(header *certificate.Header) *block {
	parent := c.blocks[header.ParentHash]
	if parent == nil || parent.view != header.ParentView || parent.view < c.root.view || c.findNextView(parent.view) < header.View {
		return nil
	}
	if parent != c.root && parent.commit == nil && c.findLock(parent) == nil {
		return nil
	}
	return parent
}
