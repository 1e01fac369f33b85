package simulation

import (
	"bytes"
	"slices"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

type statementKey struct {
	epoch, view uint64
	signer      int
}

// statements are what one honest manager has sent in one view.
type statements struct {
	proposals  []certificate.Header
	blockVotes []sentVote
	// closingVote has no vote until the manager has closed the view, and a zero header if it has skipped it.
	closingVote sentVote
}

type sentVote struct {
	vote   *peerpb.Vote
	header certificate.Header
}

func (c *checker) getStatements(key statementKey) *statements {
	if c.statements[key] == nil {
		c.statements[key] = &statements{}
	}
	return c.statements[key]
}

// checkSent checks that an honest manager never sends conflicting signatures, whatever happened to its disk. It also
// archives the content of message.
func (c *checker) checkSent(sender *process, message *peerpb.PeerMessage) (hasNewVote bool) {
	if evidence := message.Evidence; evidence != nil && c.simulator.machines[c.simulator.findMachine(evidence.Epoch, int(evidence.Signer))].isHonest() {
		c.simulator.reportViolation("%s has evidence against honest manager %d", sender.machine, evidence.Signer)
	}
	isSender := func(index int) bool { return c.simulator.sets[message.Epoch-1][index] == sender.machine.owner }
	for _, vote := range append([]*peerpb.Vote{message.Vote}, message.Complaints...) {
		if vote != nil && !vote.IsComplaint && isSender(int(vote.Signer)) {
			c.checkVote(sender.machine, statementKey{message.Epoch, vote.View, int(vote.Signer)}, vote)
		}
	}
	if message.Block != nil {
		if sent := c.simulator.archive.recordBlock(message.Block); isSender(peerpb.GetLeader(sent.View)) {
			c.checkProposal(sender.machine, sent.Header)
		}
	}
	hasNewVote = message.Vote != nil && isSender(int(message.Vote.Signer)) && c.simulator.archive.recordVote(message.Epoch, message.Vote)
	if hasNewVote && len(message.Vote.Checkpoint) != 0 {
		c.checkAncestry(sender, c.simulator.archive.recordBlock(&peerpb.Block{Header: message.Vote.Header}))
	}
	return hasNewVote
}

func (c *checker) checkVote(sender *machine, key statementKey, vote *peerpb.Vote) {
	sent, added := c.getStatements(key), sentVote{vote: vote}
	isRepeated := func(known sentVote) bool { return bytes.Equal(known.vote.GetSignature(), vote.Signature) }
	if isRepeated(sent.closingVote) || slices.ContainsFunc(sent.blockVotes, isRepeated) {
		return
	}
	if vote.Header != nil {
		added.header = lo.Must(certificate.DecodeHeader(vote.Header.Header))
	}
	if len(vote.Checkpoint) != 0 {
		if slices.ContainsFunc(sent.blockVotes, func(known sentVote) bool { return known.header.Height == added.header.Height }) {
			c.simulator.reportViolation("%s voted twice at height %d of view %d", sender, added.header.Height, key.view)
		}
		if c.final[added.header.Height-1].BlockHash != added.header.ParentHash && slices.ContainsFunc(sent.blockVotes, func(known sentVote) bool {
			return known.header.Height+1 == added.header.Height && certificate.HashHeader(known.vote.Header.Header) != added.header.ParentHash
		}) {
			c.simulator.reportViolation("%s voted for two chains in view %d", sender, key.view)
		}
		c.checkNoEvidence(sender, sent.blockVotes, vote)
		sent.blockVotes = append(sent.blockVotes, added)
		c.countBlockVote(key.signer, decodeVotedCheckpoint(vote))
	}
	if len(vote.Checkpoint) == 0 || !added.header.IsOpen {
		if sent.closingVote.vote != nil {
			c.simulator.reportViolation("%s closed view %d twice", sender, key.view)
		}
		sent.closingVote = added
	}
	if closing := sent.closingVote; closing.vote != nil && slices.ContainsFunc(sent.blockVotes, func(known sentVote) bool {
		return known.header.Height >= closing.header.Height && known.header != closing.header
	}) {
		c.simulator.reportViolation("%s voted in view %d for a block beyond its closing vote", sender, key.view)
	}
	c.checkLeaderSkip(sender, key.view, sent)
}

func decodeVotedCheckpoint(vote *peerpb.Vote) certificate.Checkpoint {
	return lo.Must(certificate.DecodeCheckpoint(vote.Checkpoint))
}

func describeBlockVote(vote *peerpb.Vote) *api.SignedStatement {
	return &api.SignedStatement{Domain: string(certificate.DomainBlockVote), Message: vote.Checkpoint, Signature: vote.Signature}
}

// checkNoEvidence applies the clients' test for evidence to the block vote added and the earlier ones of its view. Votes
// that are more than two windows apart cannot be on different forks.
func (c *checker) checkNoEvidence(sender *machine, earlier []sentVote, added *peerpb.Vote) {
	for _, known := range earlier[max(len(earlier)-2*consensus.WindowBlocks, 0):] {
		evidence := &api.Evidence{FormatVersion: certificate.EvidenceVersion, First: describeBlockVote(known.vote), Second: describeBlockVote(added)}
		misbehavior, err := certificate.CheckEvidence(evidence, func(uint32, certificate.Domain, []byte, []byte) bool { return true })
		if err == nil {
			c.simulator.reportViolation("the signatures of %s are evidence that it has %s", sender, misbehavior.Description)
		}
	}
}

func (c *checker) checkProposal(sender *machine, header certificate.Header) {
	sent := c.getStatements(statementKey{header.Epoch, header.View, peerpb.GetLeader(header.View)})
	if slices.Contains(sent.proposals, header) {
		return
	}
	if slices.ContainsFunc(sent.proposals, func(known certificate.Header) bool { return known.ConflictsWith(&header) }) {
		c.simulator.reportViolation("%s proposed two chains in view %d", sender, header.View)
	}
	sent.proposals = append(sent.proposals, header)
	c.checkLeaderSkip(sender, header.View, sent)
}

// checkLeaderSkip checks that a leader has not skipped a view whose last header stands for its closing vote.
func (c *checker) checkLeaderSkip(sender *machine, view uint64, sent *statements) {
	if vote := sent.closingVote.vote; vote != nil && vote.Header == nil &&
		slices.ContainsFunc(sent.proposals, func(header certificate.Header) bool { return header.IsSole() }) {
		c.simulator.reportViolation("%s both proposed and skipped in view %d", sender, view)
	}
}
