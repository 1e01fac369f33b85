package consensus

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// round holds the verified messages of one view. It keeps the first header, and each manager's first vote of each
// kind. Later ones are evidence, and count only inside a complete certificate.
type round struct {
	view          uint64
	header        *api.SignedHeader
	skipVotes     [certificate.ManagerCount]*api.Vote
	blockVotes    [certificate.ManagerCount]*api.Vote
	votedBlocks   [certificate.ManagerCount]certificate.Hash
	finalizeVotes [certificate.ManagerCount]*api.Vote
	// notarized is the encoded checkpoint that has three first-round votes.
	notarized []byte

	skipCertificate  *api.SkipCertificate
	validBlock       *block
	hasInvalidBlock  bool
	introducedBlocks [certificate.ManagerCount]uint8
	accused          PeerSet

	// startedAt is when this manager was in the view and had work that the leader must have too.
	startedAt, proposalAt, votedAt, leaderVoteAt, committedAt, endedAt time.Time
	hasTimedOut                                                        bool
	// isDistorted means that this manager stalled during the view.
	isDistorted bool
}

func (r *round) hasVoted(index int) bool {
	return r.skipVotes[index] != nil || r.blockVotes[index] != nil
}

func (r *round) listSkipVotes() []*api.Vote {
	var votes []*api.Vote
	for _, vote := range r.skipVotes {
		if vote != nil {
			votes = append(votes, vote)
		}
	}
	return votes
}

func (c *Core) listRoundsFrom(view uint64) []*round {
	index, _ := slices.BinarySearchFunc(c.rounds, view, func(r *round, view uint64) int { return cmp.Compare(r.view, view) })
	return c.rounds[index:]
}

func (c *Core) findRound(view uint64) *round {
	if later := c.listRoundsFrom(view); len(later) > 0 && later[0].view == view {
		return later[0]
	}
	return nil
}

// addRound returns the round of view, which it creates unless the view is committed. It may return nil.
func (c *Core) addRound(view uint64) *round {
	later := c.listRoundsFrom(view)
	if len(later) > 0 && later[0].view == view {
		return later[0]
	}
	if view <= c.root.view {
		return nil
	}
	added := &round{view: view}
	c.rounds = slices.Insert(c.rounds, len(c.rounds)-len(later), added)
	return added
}

func (c *Core) recordHeader(current *round, header *api.SignedHeader) {
	leader := certificate.GetLeader(current.view)
	switch {
	case current.header == nil:
		current.header = header
		c.newestSigned[leader].raiseProposal(current.view, header)
		if skip := current.skipVotes[leader]; skip != nil {
			c.accuseSigner(current, leader, describeProposal(header), describeVote(skip))
		}
	case !bytes.Equal(current.header.Header, header.Header):
		c.accuseSigner(current, leader, describeProposal(current.header), describeProposal(header))
	}
}

// recordVote counts a verified vote, and forms the certificates that it completes. Locks form in findLock.
func (c *Core) recordVote(current *round, vote *api.Vote, blockHash certificate.Hash) {
	signer, isSkip := int(vote.Signer), len(vote.Checkpoint) == 0
	sameKind, otherKind := &current.blockVotes[signer], current.skipVotes[signer]
	if isSkip {
		sameKind, otherKind = &current.skipVotes[signer], current.blockVotes[signer]
	}
	if first := *sameKind; first != nil {
		if !bytes.Equal(first.Checkpoint, vote.Checkpoint) {
			c.accuseSigner(current, signer, describeVote(first), describeVote(vote))
		}
		return
	}
	*sameKind = vote
	c.newestSigned[signer].raiseVote(vote)
	isLeader := signer == certificate.GetLeader(current.view)
	switch {
	case otherKind != nil:
		c.accuseSigner(current, signer, describeVote(otherKind), describeVote(vote))
	case isSkip && isLeader && current.header != nil:
		c.accuseSigner(current, signer, describeProposal(current.header), describeVote(vote))
	}
	if !isSkip {
		current.votedBlocks[signer] = blockHash
		c.lastBlockVoteView = max(c.lastBlockVoteView, current.view)
		if isLeader {
			current.leaderVoteAt = c.now
		}
		c.recordNotarization(current, vote.Checkpoint)
	}
	if current.skipCertificate == nil {
		current.skipCertificate = formSkipCertificate(current)
	}
}

func (c *Core) formCommit(current *round, encoded []byte) {
	var voters PeerSet
	var signatures []*api.Signature
	for signer, vote := range current.finalizeVotes {
		if vote != nil && bytes.Equal(vote.Checkpoint, encoded) {
			voters |= SelectPeer(signer)
			signatures = append(signatures, &api.Signature{Signer: vote.Signer, Signature: vote.Signature})
		}
	}
	if checkpoint, err := certificate.DecodeCheckpoint(encoded); err == nil && len(signatures) == certificate.Quorum {
		c.acceptCommit(voters, &api.CommitCertificate{Checkpoint: encoded, Signatures: signatures}, checkpoint, maxHeightsAhead)
	}
}

func formSkipCertificate(current *round) *api.SkipCertificate {
	if votes := current.listSkipVotes(); len(votes) >= certificate.Quorum {
		return &api.SkipCertificate{Votes: votes[:certificate.Quorum]}
	}
	var votes []*api.Vote
	for signer, vote := range current.blockVotes {
		if signer == certificate.GetLeader(current.view) {
			continue
		}
		isSame := func(other *api.Vote) bool { return current.votedBlocks[other.Signer] == current.votedBlocks[signer] }
		if vote == nil || slices.ContainsFunc(votes, isSame) {
			return nil
		}
		votes = append(votes, vote)
	}
	return &api.SkipCertificate{Votes: votes}
}

// findLock returns a lock on target, received or formed from single votes, or nil. The leader's vote never counts.
func (c *Core) findLock(target *block) *api.Lock {
	if target.lock != nil || target.signedHeader == nil {
		return target.lock
	}
	current := c.findRound(target.view)
	if current == nil {
		return nil
	}
	votes := make([]*api.Vote, 0, certificate.ManagerCount)
	for signer, vote := range current.blockVotes {
		if vote == nil || current.votedBlocks[signer] != target.hash {
			vote = current.skipVotes[signer]
		}
		if vote != nil && signer != certificate.GetLeader(target.view) {
			votes = append(votes, vote)
		}
	}
	if len(votes) >= lockVoteCount {
		target.lock = buildLock(target.signedHeader, votes[:lockVoteCount])
	}
	return target.lock
}

// lockVoteCount is the number of non-leaders whose votes make a lock.
const lockVoteCount = 2

func buildLock(header *api.SignedHeader, votes []*api.Vote) *api.Lock {
	lock := &api.Lock{Header: header}
	for _, vote := range votes {
		lock.Votes = append(lock.Votes, &api.Vote{Signer: vote.Signer, View: vote.View, Checkpoint: vote.Checkpoint, Signature: vote.Signature})
	}
	return lock
}

// buildJustification returns the certificates that lead from parent to view. The caller has checked that they exist.
func (c *Core) buildJustification(parent *block, view uint64) *api.Justification {
	justification := &api.Justification{View: view, Commit: parent.commit}
	if parent.commit == nil {
		justification.Lock = c.findLock(parent)
	}
	for _, skipped := range c.listRoundsFrom(parent.view + 1) {
		if skipped.view >= view {
			break
		}
		justification.Skips = append(justification.Skips, skipped.skipCertificate)
	}
	return justification
}
