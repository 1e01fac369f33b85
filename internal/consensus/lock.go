package consensus

import (
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// lockVoteCount is the number of non-leaders whose votes lock a last header.
const lockVoteCount = 2

// lock proves that a block extends every block that can commit in its view. It is usable once that block is valid.
type lock struct {
	reference
	// proof has the fields that certify the block.
	proof *peerpb.Justification
	// attesters have signed the block or a descendant, or sent the lock.
	attesters attesterSet
	// isInvalid means that the block or an ancestor is invalid.
	isInvalid bool
	// hasPanicked is set if the execution of a block of its chain has panicked. The lock may still become usable.
	hasPanicked bool
}

// findRootLock returns the lock that the root has without any vote, or nil.
func (c *Core) findRootLock() *lock {
	if !c.root.isLast || c.root.commit == nil && c.root.View != 0 {
		return nil
	}
	return &lock{reference: c.root.reference, proof: &peerpb.Justification{Commit: c.root.commit, CommitHeader: c.root.signed}}
}

// findLock returns a lock on the block of view with hash, or nil.
func (c *Core) findLock(view uint64, hash certificate.Hash) *lock {
	if found := c.findRootLock(); found != nil && found.View == view && found.hash == hash {
		return found
	}
	if current := c.findRound(view); current != nil {
		for candidate := range current.listLocks {
			if candidate.hash == hash {
				return candidate
			}
		}
	}
	return nil
}

// formCertificates adds the locks and the skip certificate that follow from the closing votes of current.
func (c *Core) formCertificates(current *round) {
	c.formHeaderLock(current, current.lastHeader.signed)
	for _, closing := range current.closingVotes {
		if closing != nil && classifyVote(closing.vote) == kindBlock {
			c.formHeaderLock(current, closing.vote.Header)
		}
	}
	for omitted := range certificate.ManagerCount {
		three := slices.Delete(slices.Clone(current.closingVotes[:]), omitted, omitted+1)
		if slices.Contains(three, nil) {
			continue
		}
		votes := []*peerpb.Vote{three[0].vote, three[1].vote, three[2].vote}
		switch base, isDecided := selectBase([certificate.Quorum]*closingVote(three), c.isBelowLevel4()); {
		case !isDecided:
		case !base.hash.IsZero():
			c.addLock(current, &lock{reference: base, proof: &peerpb.Justification{ClosingVotes: votes}, attesters: listAttesters(three, base)})
		case current.skipCertificate == nil:
			current.skipCertificate, c.horizon = &peerpb.SkipCertificate{Votes: votes}, max(c.horizon, current.view+1)
		}
	}
}

func listAttesters(votes []*closingVote, target reference) (attesters attesterSet) {
	for _, closing := range votes {
		if closing.anchor == target || slices.Contains(closing.chain, target) {
			attesters |= selectAttester(int(closing.vote.Signer))
		}
	}
	return attesters
}

// formHeaderLock locks a last header, which may be nil, if two non-leaders have closed the view on it or on no block.
// The header stands for the closing vote of an honest leader, and if the leader is faulty, both voters are honest.
func (c *Core) formHeaderLock(current *round, signed *peerpb.SignedHeader) {
	last, err := decodeHeader(signed)
	if signed == nil || err != nil {
		return
	}
	proof, attesters := &peerpb.Lock{Header: signed}, selectAttester(peerpb.GetLeader(current.view))
	for signer, closing := range current.closingVotes {
		if closing == nil || signer == peerpb.GetLeader(current.view) {
			continue
		}
		vote := closing.vote
		if vote.Header != nil && certificate.HashHeader(vote.Header.Header) == last.hash {
			attesters |= selectAttester(signer)
		} else if vote.Header != nil {
			continue
		}
		proof.Votes = append(proof.Votes, stripVote(vote))
	}
	if len(proof.Votes) >= lockVoteCount {
		proof.Votes = proof.Votes[:lockVoteCount]
		c.addLock(current, &lock{reference: last.reference, proof: &peerpb.Justification{Lock: proof}, attesters: attesters})
	}
}

// stripVote returns vote as a Lock holds it.
func stripVote(vote *peerpb.Vote) *peerpb.Vote {
	return &peerpb.Vote{Signer: vote.Signer, View: vote.View, Checkpoint: vote.Checkpoint, Signature: vote.Signature}
}

func (c *Core) addLock(current *round, added *lock) {
	for _, known := range current.formedLocks {
		if known.hash == added.hash {
			known.attesters |= added.attesters
			return
		}
	}
	current.formedLocks, c.horizon = append(current.formedLocks, added), max(c.horizon, current.view+1)
}

// buildJustification returns the certificates that lead from base to view. The caller has checked that they exist.
func (c *Core) buildJustification(base *lock, view uint64) *peerpb.Justification {
	justification := copyProof(base.proof)
	justification.View = view
	for _, skipped := range c.listRoundsFrom(base.View + 1) {
		if skipped.view >= view {
			break
		}
		justification.Skips = append(justification.Skips, skipped.skipCertificate)
	}
	return justification
}

func copyProof(proof *peerpb.Justification) *peerpb.Justification {
	return &peerpb.Justification{Commit: proof.Commit, CommitHeader: proof.CommitHeader, Lock: proof.Lock, ClosingVotes: proof.ClosingVotes}
}

// paginateJustification splits whole, which may be nil, so that no run of skipped views exceeds the limits of a
// message. The first page has the lock.
func paginateJustification(whole *peerpb.Justification) []*peerpb.Justification {
	if len(whole.GetSkips()) <= maxSkipsPerMessage {
		return []*peerpb.Justification{whole}
	}
	var pages []*peerpb.Justification
	page, view := copyProof(whole), whole.View-uint64(len(whole.Skips))
	for skips := range slices.Chunk(whole.Skips, maxSkipsPerMessage) {
		view += uint64(len(skips))
		page.View, page.Skips = view, skips
		pages, page = append(pages, page), &peerpb.Justification{}
	}
	return pages
}

// sendLaterPages sends all pages of whole but the first, which it returns.
func (c *Core) sendLaterPages(to PeerSet, whole *peerpb.Justification) *peerpb.Justification {
	pages := paginateJustification(whole)
	for _, page := range pages[1:] {
		c.sendMessage(to, &peerpb.PeerMessage{Justification: page})
	}
	return pages[0]
}
