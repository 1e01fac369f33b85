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
	// These hold all of the above in the form of evidence.
	signedBlockVotes, signedOthers []*api.SignedStatement
	// restartCount counts the changes of the process that has sent them.
	lastSender   *process
	restartCount int
}

// maxForkDepth limits the comparisons of each statement. Two blocks that are further apart cannot be on two forks.
const maxForkDepth = 2 * consensus.WindowBlocks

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
	if evidence := message.Evidence; evidence != nil && !evidence.EqualVT(c.expectedEvidence) &&
		c.simulator.machines[c.simulator.findMachine(evidence.Epoch, int(evidence.Signer))].isHonest() {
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
			c.checkProposal(sender.machine, sent)
		}
	}
	hasNewVote = message.Vote != nil && isSender(int(message.Vote.Signer)) && c.simulator.archive.recordVote(message.Epoch, message.Vote)
	if hasNewVote && len(message.Vote.Checkpoint) != 0 {
		c.checkAncestry(sender, c.simulator.archive.recordBlock(&peerpb.Block{Header: message.Vote.Header}))
	}
	if hasNewVote && c.simulator.recordsStates && c.simulator.transfers == nil {
		key := statementKey{message.Epoch, message.Vote.View, int(message.Vote.Signer)}
		c.recordViewState(key, c.getStatements(key))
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
	c.checkNoEvidence(sender, sent, extractStatement(vote))
	if len(vote.Checkpoint) != 0 {
		if slices.ContainsFunc(sent.blockVotes, func(known sentVote) bool { return known.header.Height == added.header.Height }) {
			c.simulator.reportViolation("%s voted twice at height %d of view %d", sender, added.header.Height, key.view)
		}
		if c.final[added.header.Height-1].BlockHash != added.header.ParentHash && slices.ContainsFunc(sent.blockVotes, func(known sentVote) bool {
			return known.header.Height+1 == added.header.Height && certificate.HashHeader(known.vote.Header.Header) != added.header.ParentHash
		}) {
			c.simulator.reportViolation("%s voted for two chains in view %d", sender, key.view)
		}
		c.countForkChange(sent.blockVotes, added)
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

// countForkChange counts added if it neither extends the last of the earlier votes of its view nor follows its commit.
func (c *checker) countForkChange(earlier []sentVote, added sentVote) {
	last, found := lo.Last(earlier)
	if !found {
		return
	}
	lastHash := certificate.HashHeader(last.vote.Header.Header)
	if added.header.ParentHash != lastHash && c.final[last.header.Height].BlockHash != lastHash {
		c.simulator.counts["vote on a second fork of a view"]++
	}
}

func decodeVotedCheckpoint(vote *peerpb.Vote) certificate.Checkpoint {
	return lo.Must(certificate.DecodeCheckpoint(vote.Checkpoint))
}

// extractStatement returns what the signer of vote, which is no complaint, has signed.
func extractStatement(vote *peerpb.Vote) *api.SignedStatement {
	domain, message := certificate.DomainBlockVote, vote.Checkpoint
	if vote.Header == nil {
		domain, message = certificate.DomainSkipVote, certificate.EncodeSkip(vote.View)
	} else if len(vote.Checkpoint) == 0 {
		domain, message = certificate.DomainViewChange, certificate.EncodeViewChange(vote.View, certificate.HashHeader(vote.Header.Header))
	}
	return &api.SignedStatement{Domain: string(domain), Message: message, Signature: vote.Signature}
}

// checkNoEvidence applies the clients' test for evidence to the new statement added and the earlier ones of its view, of
// any kind and from any process of sender.
func (c *checker) checkNoEvidence(sender *machine, sent *statements, added *api.SignedStatement) {
	for _, known := range sent.listComparedStatements(added) {
		evidence := &api.Evidence{FormatVersion: certificate.EvidenceVersion, First: known, Second: added}
		misbehavior, err := certificate.CheckEvidence(evidence, func(uint32, certificate.Domain, []byte, []byte) bool { return true })
		if err == nil {
			c.simulator.reportViolation("the signatures of %s are evidence that it has %s", sender, misbehavior.Description)
		}
	}
	if sent.lastSender != nil && sent.lastSender != sender.running {
		sent.restartCount++
		c.simulator.counts["statement after a restart in its view"]++
	}
	sent.lastSender = sender.running
	if added.Domain == string(certificate.DomainBlockVote) {
		sent.signedBlockVotes = append(sent.signedBlockVotes, added)
	} else {
		sent.signedOthers = append(sent.signedOthers, added)
	}
}

// listComparedStatements keeps the check linear in the length of a view. Only block votes are compared with many
// others, since checkProposal compares all pairs of proposals.
func (s *statements) listComparedStatements(added *api.SignedStatement) []*api.SignedStatement {
	const recentCount = 4
	voteCount := lo.Ternary(added.Domain == string(certificate.DomainBlockVote), maxForkDepth, recentCount)
	return slices.Concat(
		s.signedBlockVotes[max(len(s.signedBlockVotes)-voteCount, 0):],
		s.signedOthers[:min(len(s.signedOthers), 1)], s.signedOthers[max(len(s.signedOthers)-recentCount, 0):],
	)
}

func (c *checker) checkProposal(sender *machine, proposal *archivedBlock) {
	header, signed := proposal.Header, proposal.message.Header
	sent := c.getStatements(statementKey{header.Epoch, header.View, peerpb.GetLeader(header.View)})
	if slices.Contains(sent.proposals, header) {
		return
	}
	if slices.ContainsFunc(sent.proposals, func(known certificate.Header) bool { return known.ConflictsWith(&header) }) {
		c.simulator.reportViolation("%s proposed two chains in view %d", sender, header.View)
	}
	c.checkNoEvidence(sender, sent, &api.SignedStatement{Domain: string(certificate.DomainProposal), Message: signed.Header})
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
