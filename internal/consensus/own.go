package consensus

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// Every proposal and vote of a Core comes from the methods of this file. They return nil in place of a statement that
// would be evidence against the manager, whatever the voting rules have concluded.

// ownSignatures is what this manager has signed in one view, synced or not.
type ownSignatures struct {
	// blockVotes holds the uncommitted block votes, and always the last one.
	blockVotes  []verifiedVote
	closingVote *peerpb.Vote
	// firstProposal is in the journal. lastProposal is lost in a restart, after which the manager proposes no more.
	firstProposal, lastProposal verifiedHeader
}

func (o *ownSignatures) getLastVote() *verifiedVote {
	if len(o.blockVotes) == 0 {
		return nil
	}
	return &o.blockVotes[len(o.blockVotes)-1]
}

// signProposal returns the block with header and payload, or nil.
func (o *ownSignatures) signProposal(signer *Signer, header certificate.Header, payload []byte) *peerpb.Block {
	proposal := signer.SignProposal(header, payload, nil)
	if o.conflictsWith(describeProposal(proposal.Header)) {
		return nil
	}
	return proposal
}

// signBlockVote returns the vote for the valid block target, or nil. A repeated height or index is evidence, and only
// the last vote is kept, so both must rise. They may not when the commit of another fork replaces the voted chain.
func (o *ownSignatures) signBlockVote(signer *Signer, target *block) *peerpb.Vote {
	if last := o.getLastVote(); last != nil {
		voted, err := certificate.DecodeCheckpoint(last.vote.Checkpoint)
		if err != nil || target.checkpoint.Index <= voted.Index || target.Height <= voted.Height {
			return nil
		}
	}
	return o.filterVote(signer.SignBlockVote(target.checkpoint, target.signed))
}

// signClosingVote returns the view-change vote or the skip vote for view, or nil.
func (o *ownSignatures) signClosingVote(signer *Signer, view uint64) *peerpb.Vote {
	// A leader's sole header already stands for its closing vote.
	if o.firstProposal.signed != nil && o.firstProposal.header.IsSole() {
		return nil
	}
	if last := o.getLastVote(); last != nil {
		return o.filterVote(signer.SignViewChange(view, last.header.signed))
	}
	return o.filterVote(signer.SignSkipVote(view))
}

func (o *ownSignatures) filterVote(vote *peerpb.Vote) *peerpb.Vote {
	if o.conflictsWith(describeVote(vote)) {
		return nil
	}
	return vote
}

// conflictsWith reports whether added and one of the manager's earlier statements are evidence.
func (o *ownSignatures) conflictsWith(added *api.SignedStatement) bool {
	for _, proposal := range [...]*peerpb.SignedHeader{o.firstProposal.signed, o.lastProposal.signed} {
		if proposal != nil && buildEvidence(describeProposal(proposal), added) != nil {
			return true
		}
	}
	if last := o.getLastVote(); last != nil && buildEvidence(describeVote(last.vote), added) != nil {
		return true
	}
	return o.closingVote != nil && buildEvidence(describeVote(o.closingVote), added) != nil
}
