package consensus

import (
	"cmp"
	"math"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// signedMessages holds the newest message of each kind that one manager has signed.
type signedMessages struct {
	proposalView           uint64
	proposal               *peerpb.SignedHeader
	blockVotePosition      Position
	blockVote, closingVote *peerpb.Vote
}

func (s *signedMessages) raiseProposal(view uint64, header *peerpb.SignedHeader) {
	if view > s.proposalView {
		s.proposalView, s.proposal = view, header
	}
}

func (s *signedMessages) raiseVote(verified verifiedVote) {
	if classifyVote(verified.vote) != kindBlock {
		if verified.vote.View > s.closingVote.GetView() {
			s.closingVote = verified.vote
		}
	} else if !s.blockVotePosition.Reaches(verified.header.Position) {
		s.blockVotePosition, s.blockVote = verified.header.Position, verified.vote
	}
}

// BuildStartupReply returns what this manager knows about the starting manager requester.
func (c *Core) BuildStartupReply(requester int) *peerpb.StartupReply {
	newest := &c.newestSigned[requester]
	reply := &peerpb.StartupReply{Commit: c.highestCommit.commit, Proposal: newest.proposal}
	for _, vote := range [...]*peerpb.Vote{newest.blockVote, newest.closingVote} {
		if vote != nil {
			reply.Votes = append(reply.Votes, vote)
		}
	}
	return reply
}

// ProvesStaleLog reports whether reply holds a proposal or vote of signer that is beyond history, which is nil if the
// journal has no signature of signer's epoch. Nothing else counts, so a faulty peer cannot turn a clean restart into
// a rejoin. Proposals compare by view, because only the first of a view is journaled.
func ProvesStaleLog(signer *Signer, history *peerpb.SigningHistory, reply *peerpb.StartupReply) bool {
	isOwn := func(statement *api.SignedStatement) bool {
		return signer.Scheme.Verify(signer.Managers, uint32(signer.Index), certificate.Domain(statement.Domain), statement.Message, statement.Signature)
	}
	coveredView := history.GetLastProposalView()
	if floor := history.GetFloor(); floor != 0 {
		coveredView = max(coveredView, floor+MaxEarlySkips)
	}
	header, err := certificate.DecodeHeader(reply.Proposal.GetHeader())
	if err == nil && header.View > coveredView && isOwn(describeProposal(reply.Proposal)) {
		return true
	}
	for _, vote := range reply.Votes[:min(len(reply.Votes), 2)] {
		if !isCovered(history, vote) && isOwn(describeVote(vote)) {
			return true
		}
	}
	return false
}

// isCovered reports whether history allows for vote.
func isCovered(history *peerpb.SigningHistory, vote *peerpb.Vote) bool {
	floor := history.GetFloor()
	switch classifyVote(vote) {
	case kindComplaint:
		return true
	case kindBlock:
		// The signature covers the view in the checkpoint, and not the field. A malformed one gives view 0.
		checkpoint, _ := certificate.DecodeCheckpoint(vote.Checkpoint)
		last := Position{history.GetLastBlockVoteView(), cmp.Or(history.GetLastBlockVoteHeight(), math.MaxUint64)}
		return checkpoint.View <= floor || last.Reaches(locateCheckpoint(&checkpoint))
	default:
		return vote.GetView() <= history.GetLastSkipVoteView() || floor != 0 && vote.GetView() <= floor+MaxEarlySkips
	}
}
