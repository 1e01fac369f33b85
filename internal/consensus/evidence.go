package consensus

import (
	"bytes"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

func (c *Core) accusePeer(peer int, reason string) {
	if c.policy.Accuse(c.now, peer, reason) {
		c.statistics.Suspicions++
	}
}

// buildEvidence returns two verified statements of one signer as evidence, without the epoch and the signer. It returns
// nil if they do not conflict.
func buildEvidence(first, second *api.SignedStatement) *api.Evidence {
	evidence := &api.Evidence{FormatVersion: certificate.EvidenceVersion, First: first, Second: second}
	_, err := certificate.CheckEvidence(evidence, func(uint32, certificate.Domain, []byte, []byte) bool { return true })
	if err != nil {
		return nil
	}
	return evidence
}

// checkStatements reports two verified statements of signer if they conflict, once for each signer and view.
func (c *Core) checkStatements(current *round, signer int, first, second *api.SignedStatement) {
	if current.accused.Contains(signer) {
		return
	}
	evidence := buildEvidence(first, second)
	if evidence == nil {
		return
	}
	evidence.Epoch, evidence.Signer = c.managers.Epoch(), uint32(signer)
	current.accused |= SelectPeer(signer)
	current.hasFaultyLeader = current.hasFaultyLeader || signer == peerpb.GetLeader(current.view)
	c.output.Evidence = append(c.output.Evidence, evidence)
	c.accusePeer(signer, "signed conflicting messages")
	c.policy.RecordEvidence(signer)
}

// checkVotes compares two votes of one signer.
func (c *Core) checkVotes(current *round, first, second *peerpb.Vote) {
	if !bytes.Equal(first.Signature, second.Signature) {
		c.checkStatements(current, int(first.Signer), describeVote(first), describeVote(second))
	}
}

// checkHeader compares a new header with its neighbors by height, and with the leader's closing vote.
func (c *Core) checkHeader(current *round, added verifiedHeader, neighbors []*slot) {
	leader := peerpb.GetLeader(current.view)
	for _, neighbor := range neighbors {
		isParent := added.header.ParentHash == neighbor.hash && neighbor.header.IsOpen && added.Height == neighbor.Height+1
		if !isParent && neighbor.header.ConflictsWith(&added.header) {
			c.checkStatements(current, leader, describeProposal(neighbor.signed), describeProposal(added.signed))
		}
	}
	if closing := current.closingVotes[leader]; closing != nil {
		c.checkStatements(current, leader, describeProposal(added.signed), describeVote(closing.vote))
	}
}

// checkClosingVote compares a new closing vote with its signer's proposals and block votes.
func (c *Core) checkClosingVote(current *round, vote *peerpb.Vote) {
	if classifyVote(vote) != kindSkip {
		return
	}
	if signed := current.lastHeader.signed; signed != nil && int(vote.Signer) == peerpb.GetLeader(current.view) {
		c.checkStatements(current, int(vote.Signer), describeProposal(signed), describeVote(vote))
	}
	for _, voted := range current.slots {
		if blockVote := voted.votes[vote.Signer]; blockVote != nil {
			c.checkVotes(current, blockVote, vote)
		}
	}
}

// checkFinalBlock compares the block final with the other headers of its view, and accuses the managers that have voted
// for it with another outcome than the certified one.
func (c *Core) checkFinalBlock(final *block) {
	if current := c.findRound(final.View); current != nil {
		if voted := c.recordHeader(FromLog, current, final.verifiedHeader); voted != nil {
			for _, vote := range voted.votes {
				c.checkOutcome(final, vote)
			}
		}
	}
}

// checkOutcome compares a verified block vote, which may be nil, with the block final.
func (c *Core) checkOutcome(final *block, vote *peerpb.Vote) {
	if vote == nil {
		return
	}
	if checkpoint, err := certificate.DecodeCheckpoint(vote.Checkpoint); err == nil && checkpoint.BlockHash == final.hash && checkpoint != final.checkpoint {
		c.accusePeer(int(vote.Signer), fmt.Sprintf("voted for a false outcome of the block at height %d", final.Height))
	}
}
