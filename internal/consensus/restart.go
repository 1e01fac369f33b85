package consensus

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// signedMessages holds the newest message of each kind that one manager has signed.
type signedMessages struct {
	proposalView        uint64
	proposal            *api.SignedHeader
	blockVote, skipVote *api.Vote
}

func (s *signedMessages) raiseProposal(view uint64, header *api.SignedHeader) {
	if view > s.proposalView {
		s.proposalView, s.proposal = view, header
	}
}

func (s *signedMessages) raiseVote(vote *api.Vote) {
	newest := &s.blockVote
	if len(vote.Checkpoint) == 0 {
		newest = &s.skipVote
	}
	if vote.View > (*newest).GetView() {
		*newest = vote
	}
}

// BuildStartupReply returns what this manager knows about the starting manager asker.
func (c *Core) BuildStartupReply(asker int) *api.StartupReply {
	newest := &c.newestSigned[asker]
	reply := &api.StartupReply{Commit: c.highestCommit, Proposal: newest.proposal}
	for _, vote := range [...]*api.Vote{newest.blockVote, newest.skipVote} {
		if vote != nil {
			reply.Votes = append(reply.Votes, vote)
		}
	}
	return reply
}

// ProvesStaleLog reports whether reply holds a proposal or vote of signer that is beyond history, which is nil if the
// log has no signature of signer's epoch. Nothing else counts, so a liar cannot turn a clean restart into a rejoin.
func ProvesStaleLog(signer *Signer, history *api.SigningHistory, reply *api.StartupReply) bool {
	isOwn := func(statement *api.SignedStatement) bool {
		return signer.Scheme.Verify(signer.Managers, uint32(signer.Index), certificate.Domain(statement.Domain), statement.Message, statement.Signature)
	}
	floor := history.GetFloor()
	header, err := certificate.DecodeHeader(reply.Proposal.GetHeader())
	lastProposalView := history.GetLastProposalView()
	if floor != 0 {
		lastProposalView = max(lastProposalView, floor+maxEarlyViews)
	}
	if err == nil && header.View > lastProposalView && isOwn(describeProposal(reply.Proposal)) {
		return true
	}
	for _, vote := range reply.Votes[:min(len(reply.Votes), 2)] {
		view, lastView := vote.GetView(), history.GetLastSkipVoteView()
		if len(vote.GetCheckpoint()) != 0 {
			// The signature covers the view in the checkpoint, and not the field. A malformed one gives view 0.
			checkpoint, _ := certificate.DecodeCheckpoint(vote.Checkpoint)
			view, lastView = checkpoint.View, history.GetLastBlockVoteView()
		} else if floor != 0 {
			lastView = max(lastView, floor+1)
		}
		if view > max(floor, lastView) && isOwn(describeVote(vote)) {
			return true
		}
	}
	return false
}

// RestoreSignatures replays a record of the manager's own log. The records of an epoch come in order.
func (c *Core) RestoreSignatures(now time.Time, record *api.SigningRecord) {
	if record.History.GetEpoch() != c.managers.Epoch() {
		return
	}
	c.now, c.history = now, record.History.CloneVT()
	if record.Justification != nil {
		c.reportInvalid(FromLog, c.receiveJustification(FromLog, record.Justification, false))
	}
	for _, signed := range record.Proposals {
		if header, err := certificate.DecodeHeader(signed.GetHeader()); err == nil && header.View > c.root.view {
			c.recordHeader(c.addRound(header.View), signed)
		}
	}
	for _, vote := range record.Votes {
		c.reportInvalid(FromLog, c.receiveVote(FromLog, vote))
	}
}

// SummarizeSignatures returns one record that replaces all earlier ones, given the committed blocks.
func (c *Core) SummarizeSignatures() *api.SigningRecord {
	record := &api.SigningRecord{
		History: c.history, Votes: c.listOwnVotes(c.root.view + 1),
		Justification: c.buildJustification(c.tip, c.findNextView(c.tip.view)),
	}
	for _, current := range c.listRoundsFrom(c.root.view + 1) {
		if c.hasProposed(current.view) {
			record.Proposals = append(record.Proposals, current.header)
		}
	}
	return record
}
