package consensus

import (
	"errors"
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// Receive handles the consensus fields of message, which arrived from manager from at arrivedAt. Messages may arrive
// in any order, and repeatedly. The Core keeps parts of message. Its reaction comes with the next Step.
func (c *Core) Receive(arrivedAt time.Time, from int, message *peerpb.PeerMessage) {
	if message.Epoch != c.managers.Epoch() {
		return
	}
	c.now = arrivedAt
	c.reportInvalid(from, c.receiveCommit(from, message.Commit))
	if len(message.BlockRequest) == len(certificate.Hash{}) {
		c.policy.RecordBlockRequest(c.now, from)
		c.serveBlocks(from, certificate.Hash(message.BlockRequest), message.RequestedBlockCount)
	}
	if message.Block != nil {
		c.reportInvalid(from, c.receiveChain(from, message.Block))
	}
	c.reportInvalid(from, c.receiveChain(from, message.FetchedBlocks[:min(len(message.FetchedBlocks), maxFetchedBlocks)]...))
	if c.IsFarBehind() {
		return
	}
	for _, complaint := range message.Complaints[:min(len(message.Complaints), certificate.ManagerCount)] {
		c.reportInvalid(from, c.receiveVote(from, complaint))
	}
	if message.Vote != nil {
		c.reportInvalid(from, c.receiveVote(from, message.Vote))
	}
	if message.Justification != nil {
		_, err := c.receiveJustification(from, message.Justification)
		c.reportInvalid(from, err)
		c.raisePeerView(from, message.Justification.View)
	}
}

// ReceiveFinal handles one entry of catch-up: a commit certificate, or the next of the blocks that it covers, from the
// newest down. It ignores the certificates of other epochs. It keeps every such block, so the caller bounds them.
func (c *Core) ReceiveFinal(now time.Time, from int, entry *peerpb.SyncEntry) {
	c.now = now
	expectedHash := &c.peers[from].expectedFinalHash
	if commit := entry.GetCommit(); commit != nil {
		*expectedHash = certificate.Hash{}
		c.reportInvalid(from, c.receiveCommit(from, commit))
		if checkpoint, err := certificate.DecodeCheckpoint(commit.Checkpoint); err == nil {
			if index, found := c.searchCommits(locateCheckpoint(&checkpoint)); found {
				*expectedHash = c.commits[index].hash
			}
		}
	}
	if decoded, err := decodeHeader(entry.GetBlock().GetHeader()); err == nil && decoded.hash == *expectedHash {
		*expectedHash = decoded.header.ParentHash
		c.reportInvalid(from, c.receiveLocalBlock(from, entry.Block, commitAttester))
	}
}

func (c *Core) reportInvalid(from int, err error) {
	if err != nil && !errors.Is(err, errUnknownMark) {
		c.statistics.InvalidMessages++
		c.accusePeer(from, "sent an invalid message: "+err.Error())
	}
}

func (c *Core) raisePeerView(from int, view uint64) {
	c.peers[from].view = max(c.peers[from].view, view)
}

func (c *Core) receiveCommit(from int, commit *api.CommitCertificate) error {
	if commit == nil {
		return nil
	}
	checkpoint, err := certificate.DecodeCheckpoint(commit.Checkpoint)
	if err != nil || checkpoint.Epoch != c.managers.Epoch() {
		return err
	}
	position := locateCheckpoint(&checkpoint)
	if _, isKnown := c.searchCommits(position); isKnown || c.root.Reaches(position) && c.highestCommit.Reaches(position) {
		return nil
	}
	if commit, _, err = c.verifyCommit(from, commit); err == nil {
		c.acceptCommit(commit, &checkpoint)
	}
	return err
}

// isRelevant reports whether a single manager's message for view is worth keeping.
func (c *Core) isRelevant(from int, view uint64) bool {
	return from == FromLog || !c.isOver(view) && view >= c.getFirstRecentView() && view <= c.horizon+maxViewsAhead
}

func (c *Core) receiveVote(from int, vote *peerpb.Vote) error {
	if !c.isRelevant(from, vote.GetView()) {
		return nil
	}
	verified, err := c.verifyVote(from, vote, vote.GetHeader())
	if err != nil {
		return err
	}
	if verified.header.signed != nil {
		c.raisePeerView(from, vote.View)
	}
	if classifyVote(vote) == kindBlock && c.root.Reaches(verified.header.Position) {
		if final := c.findRecentBlock(verified.header.hash); final != nil {
			c.checkOutcome(final, vote)
		}
	}
	c.recordVote(from, c.addRound(vote.View), verified)
	return nil
}

func (c *Core) recordVotes(from int, current *round, votes []verifiedVote) []*peerpb.Vote {
	recorded := make([]*peerpb.Vote, len(votes))
	for index, verified := range votes {
		recorded[index] = verified.vote
		c.recordVote(from, current, verified)
	}
	c.horizon = max(c.horizon, current.view+1)
	return recorded
}

// receiveJustification records the certificates in justification, which may be nil, and returns its lock, if any. Each
// certificate contains an honest vote, so none can be far ahead of the honest managers.
func (c *Core) receiveJustification(from int, justification *peerpb.Justification) (*lock, error) {
	if err := c.receiveCommit(from, justification.GetCommit()); err != nil {
		return nil, err
	}
	view, skipCount := justification.GetView(), uint64(len(justification.GetSkips()))
	if view <= c.root.View {
		return nil, nil
	}
	if skipCount >= view {
		return nil, fmt.Errorf("justification of view %d has %d skip certificates", view, skipCount)
	}
	lockView := view - skipCount - 1
	for index, skip := range justification.Skips {
		if err := c.receiveSkipCertificate(from, skip, lockView+1+uint64(index)); err != nil {
			return nil, err
		}
	}
	if c.isOver(lockView) && c.findRootLock() != nil || lockView < c.root.View {
		return nil, nil
	}
	received, err := c.receiveLock(from, justification, lockView)
	if received == nil {
		return nil, err
	}
	received.attesters = selectAttester(from)
	// An honest peer sends only locks whose blocks are valid. A faulty one gets one chain executed in each view.
	known := &c.addRound(lockView).receivedLocks[from]
	if *known == nil || (!(*known).isInvalid && !(*known).hasPanicked && *known != c.plan.lock && (*known).hash != received.hash) {
		*known = received
	}
	return received, nil
}

func (c *Core) receiveLock(from int, justification *peerpb.Justification, view uint64) (*lock, error) {
	switch {
	case justification.Commit != nil:
		return c.receiveCommitLock(from, justification, view)
	case justification.Lock != nil:
		last, votes, err := c.verifyHeaderLock(from, justification.Lock, view)
		if err != nil {
			return nil, err
		}
		c.recordHeader(from, c.addRound(view), last)
		recorded := c.recordVotes(from, c.addRound(view), votes)
		proof := &peerpb.Lock{Header: last.signed, Votes: []*peerpb.Vote{stripVote(recorded[0]), stripVote(recorded[1])}}
		return &lock{reference: last.reference, proof: &peerpb.Justification{Lock: proof}}, nil
	case justification.ClosingVotes != nil:
		base, votes, err := c.verifyClosingVotes(from, justification.ClosingVotes, view)
		if err != nil {
			return nil, err
		}
		if base.hash.IsZero() {
			return nil, fmt.Errorf("the closing votes for view %d select no block", view)
		}
		return &lock{reference: base, proof: &peerpb.Justification{ClosingVotes: c.recordVotes(from, c.addRound(view), votes)}}, nil
	}
	return nil, nil
}

// receiveCommitLock returns nil unless the committed block is known to be the last of view.
func (c *Core) receiveCommitLock(from int, justification *peerpb.Justification, view uint64) (*lock, error) {
	commit, checkpoint, err := c.verifyCommit(from, justification.Commit)
	if err != nil {
		return nil, err
	}
	signed := justification.CommitHeader
	if held := c.blocks[checkpoint.BlockHash]; signed == nil && held != nil {
		signed = held.signed
	}
	if signed == nil {
		return nil, nil
	}
	last, err := c.verifyHeader(from, signed)
	if err != nil {
		return nil, err
	}
	if last.hash != checkpoint.BlockHash || last.View != view || last.header.IsOpen {
		return nil, fmt.Errorf("the committed block in a justification is not the last of view %d", view)
	}
	c.recordHeader(from, c.addRound(view), last)
	return &lock{reference: last.reference, proof: &peerpb.Justification{Commit: commit, CommitHeader: last.signed}}, nil
}

func (c *Core) receiveSkipCertificate(from int, skip *peerpb.SkipCertificate, view uint64) error {
	if current := c.findRound(view); view <= c.root.View || current != nil && current.skipCertificate != nil {
		return nil
	}
	base, votes, err := c.verifyClosingVotes(from, skip.GetVotes(), view)
	if err != nil {
		return err
	}
	if !base.hash.IsZero() {
		return fmt.Errorf("the skip certificate for view %d selects a block", view)
	}
	current := c.addRound(view)
	current.skipCertificate = &peerpb.SkipCertificate{Votes: c.recordVotes(from, current, votes)}
	return nil
}
